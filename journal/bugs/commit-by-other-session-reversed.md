# A commit was `proven` to precede a read that another session's commit had served

**Found by** an independent test of the clients and connectors.

**Symptom.** A session edited the shared candidate and its commit was delayed. Another committed, and a third read the value.

**Cause.** The first commit was the only write of that value.

**Fix.** The commit of a shared candidate is no certain source for a read that overlaps it.

**Cost.** Such an edge is a guess, also if no other session committed.

**Test.** `TestDelayedCommitIsNoSourceIfAnotherSessionCommitted`.
