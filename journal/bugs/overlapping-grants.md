# A `GRANT` that failed in a transaction had no edge from the commit that refused it

**Found by** an independent test of incidents.

**Symptom.** The second of two overlapping `GRANT` transactions failed with `tuple concurrently updated`, and was not ordered after the first.

**Cause.** A failed definition that names no table had no operations inside a transaction.

**Fix.** It reads the state of the server, and may have waited. A live replay still diverges there, since the error needs the wait.

**Test.** `TestFailedGrantFollowsTheCommitThatRefusedIt` in `internal/analysis/causal`, and the expected failure `TestGrantFailsAfterItsWait` in `internal/replay/live`.
