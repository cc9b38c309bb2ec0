# A script with 2,500 arguments was saved but could not be opened

**Found by** independent test of the stores.

**How it showed.** `logs` and `replay` failed with "manifest of 164478371 bytes exceeds the limit".

**Cause.** Each child repeated its parent's command line, and sealing applied the limit of an export file to its own output.

**Fix.** A manifest that would exceed 128 MiB omits inherited command lines, so smaller ones keep their IDs. Sealing has no limit, and that of an export is 1 GiB. The manifest is derived from the segments, so such a run of an earlier release opens too.

**Cost.** An earlier release shows no command line for those children.

**Test.** `TestManifestDoesNotRepeatALongCommandLineBeyondTheLimit` in `internal/recording`.
