# A commit was `proven` to precede a read that another session's commit had served

**Found by** an independent test of the clients and connectors.

**Symptom.** A session edited the shared candidate and its commit was delayed. Another committed, and a third read the value.

**Cause.** The first commit was the only write of that value.

**Fix.** It is no certain source for an overlapping read if another commit may lie between the edit and its end.

**Cost.** None was measured.

**Test.** `TestDelayedCommitIsNoSourceIfAnotherSessionCommitted`.
