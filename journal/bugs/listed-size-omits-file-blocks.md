# `ls` does not count the blocks of large files (open)

- **Found by:** a measurement of the stores' disks.
- **Symptom:** the sizes in `ls` were 2.9 GB in all, and the three stores had 22 GB.
- **Cause:** a size is that of the run's segments.
- **Fix:** none yet. A saved summary must follow from its manifest, which has no sizes of blobs. Release 0.3.0 encodes a manifest again when it applies a delta, so a new field would give it another ID during an upgrade.
- **Test:** `TestListedSizeIncludesBlocks`, which is expected to fail.
