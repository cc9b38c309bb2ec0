# Open: a blocked `XREAD` of two streams diverges in a live replay

**Found by** an independent check of a fix.

**Symptom.** One `MULTI` adds to both streams. The recorded read returns only the stream that woke it, and the forwarded one returns both.

**Cause.** The read is forwarded after the transaction, so it does not block.

**Rejected.** Leaving the other stream out of the request would also hide entries that the scratch server should not have.

**Test.** `TestBlockedReadReturnsOneOfTwoStreams` in `internal/replay/live` is expected to fail.
