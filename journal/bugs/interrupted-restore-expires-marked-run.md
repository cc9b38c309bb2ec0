# An interrupted restore left runs without their pins

- **Found by:** An independent test of the operator's tools.
- **Symptom:** If it was repeated after the retention period, those runs had expired and stayed removed.
- **Cause:** Pins and marks followed the streams, because one group removed them from a run without streams. A link that the stores had removed meanwhile was skipped too.
- **Fix:** They precede the streams, and stay until their streams have a tombstone. A link is restored whenever its stream is. **Not covered:** a passing run that only a failure keeps can still expire if that failure is restored days later.
- **Cost:** None.
- **Test:** `TestStoresKeepWhatARestoreHasSavedBeforeTheStreams`. The tester's script waits for a restored run without its pin, and no longer finds one.
