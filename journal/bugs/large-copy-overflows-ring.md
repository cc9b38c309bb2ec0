# Open: `large-copy-overflows-ring`

- **Found by:** the measurements of [large files](../large-files.md).
- **Symptom:** a local copy or a download that outruns the agent by more than the ring has a marked `overflow` gap.
- **Cause:** only reads of a file bypass the ring.
- **Fix:** none was built. A download has no second copy, and the script may not wait. A write could be recorded as a checksum, but that is a new event format, and `grep` and the decoders need its bytes.
- **Test:** `TestCopyThatExceedsRingReplays` is expected to fail.
