# A stream that was resent to erased stores lacked its code

- **Found by:** a rare failure of `TestSpooledUseOfCodeThatWasSavedEarlier/stores_erased` on busy cores. With one store stopped from the start, it repeated each time.
- **Symptom:** all three disks of a group are erased while a script runs. Its stream returns, but not the code that was saved before, even for a read after the loss.
- **Cause:** a writer retains the segments that one store has not confirmed. If those are all, it sends them again and never returns `ErrStreamLost`, so the agent kept the stream and took its blobs for linked.
- **Fix:** while a writer retains all segments, it counts the stores that confirm with a new incarnation. Any new quorum includes one. The agent then links the stream's blobs again, and counts no further upload as saved until that ends. Code that neither the agent nor a store has stays lost.
- **Rejected:** failing the writer would discard segments that it can still save.
- **Cost:** if a store restarts while another has confirmed nothing of a stream, that stream saves its links once more, and its confirmations wait for that.
- **Test:** `TestStreamThatIsResentToErasedStoresHasItsCode`.
