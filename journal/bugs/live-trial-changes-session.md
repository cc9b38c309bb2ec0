# A serializable transaction with an early savepoint diverged

**Found by** an independent test with real programs.

**Symptom.** Its first query got error 25P02.

**Cause.** The replay lowers the isolation level before the first query, which fails in a subtransaction.

**Fix.** Such a transaction keeps its level.

**Test.** `session_test.go` in `internal/replay/live`.
