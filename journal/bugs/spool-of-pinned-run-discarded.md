# A restarted agent discarded the spool of a pinned run

- **Found by:** Independent test of the stores.
- **Symptom:** A running script was removed, reappeared and was pinned. Its spooled failure was later deleted as that of a removed run.
- **Cause:** Each spool file named the stream of the script's admission, whose tombstone said nothing about what was saved since.
- **Fix:** A file names the stream that has last saved a segment of its run.
- **Test:** `TestSpoolOfARunThatWasPinnedAfterItsRemovalIsSent`.
- **Cost:** None.
