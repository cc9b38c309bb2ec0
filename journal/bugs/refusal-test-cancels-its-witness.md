# A test of removed refusals canceled the write of their witness

- **Found by:** continuous integration, and an independent test, in `TestRemovedRefusalDoesNotReturnInAnAddedGroup`.
- **Cause:** since refusals have a witness, the test canceled its write, which could then appear after the removal. The stores collect such a witness within seconds.
- **Failed attempts:** ignoring all objects but streams was less strict. Waiting until a listing had the witness failed 14 of 40 runs, probably because one store had it.
- **Fix:** the test stops the streams, waits for their writes, and cancels last. It has its original assertion, and passed 100 of 100 runs with the race detector.
