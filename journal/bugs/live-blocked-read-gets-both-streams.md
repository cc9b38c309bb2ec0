# A blocked `XREAD` of two streams diverged in a live replay

**Found by** an independent check of a fix.

**Symptom.** One `MULTI` adds to both streams. The recorded read returns only the stream that woke it, and the forwarded one returns both.

**Cause.** The read is forwarded after the transaction, so it does not block.

**Rejected.** Leaving the other stream out of the request would also hide entries that the scratch server should not have.

**Fix.** The reply must have the recorded stream with exactly its entries. Each entry of another stream must be one whose ID the waking request returned.

**Cost.** None measured. A script that adds to both streams and does not return the IDs still diverges.

**Test.** `TestBlockedReadReturnsOneOfTwoStreams` in `internal/replay/live`.
