# A killed connection ended before `CLIENT KILL` in a replay

**Found by** an independent test of management scripts.

**Symptom.** The victim had no edge from the command.

**Cause.** The end of a stream from a hidden component was ordered against nothing.

**Fix.** On Redis, PostgreSQL and MySQL it follows the last request that can have closed it. Devices and NETCONF are not covered.

**Cost.** None measured.

**Test.** `TestKilledConnectionEndsAfterTheKill` in `internal/analysis/causal`.
