# A run that continued on three empty stores lacked its code

Found by the independent test with faults. A child that ran while all three stores were lost was saved without a gap, and `dump`, `export` and `verify` of the run failed with "read blob: not found".

**Cause.** Queued and spooled batches were repeated in a new stream without the blobs that the lost stream had linked.

**Fix.** The new stream links every blob again (`agent/links.go`). The content comes from the batch, the spool or the agent's caches. Without content the stream links what the stores have, and
the events that name the rest become gaps. Spooling all code would avoid those gaps, but would fill the spool in every ordinary outage.

**Test.** `TestSpooledUseOfCodeThatWasSavedEarlier`.
