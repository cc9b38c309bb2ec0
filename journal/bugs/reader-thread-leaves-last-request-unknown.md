# Open: `reader-thread-leaves-last-request-unknown`

**Found by** an independent test of the clients and connectors.

**Symptom.** If a second thread reads the socket of an undecoded protocol and still waits at the exit, `history` shows the last request as `unknown` although it was answered.

**Cause.** The process ends while its reader waits for more of the reply.

**Fix.** The same script also showed replies in the wrong rows, which is fixed. This remainder was not attempted.

**Test.** `TestKnownIssues/reader-thread-leaves-last-request-unknown` in `test/reproducers` is expected to fail.
