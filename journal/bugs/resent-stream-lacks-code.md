# Open: `resent-stream-lacks-code`

- **Found by:** a rare failure of `TestSpooledUseOfCodeThatWasSavedEarlier/stores_erased` on busy cores. With one store stopped from the start, it repeats each time.
- **Symptom:** all three disks of a group are erased while a script runs. Its stream returns, but not the code that was saved before, even for a read after the loss.
- **Cause, from reading:** a writer retains the segments that one store has not confirmed. If those are all, it sends them again and never returns `ErrStreamLost`, so the agent keeps the stream and takes its blobs for linked.
- **Not attempted:** linking the blobs again when a writer resends saved segments to a quorum. That would also end the rare failure of the older test.
- **Test:** `TestStreamThatIsResentToErasedStoresHasItsCode` is expected to fail.
