# A definition that failed after a wait succeeded in a live replay

**Found by** a check of a documented limit.

**Symptom.** The replay diverged at `tuple concurrently updated`, and at the duplicate key of two concurrent `CREATE TABLE IF NOT EXISTS`.

**Cause.** The statement was forwarded after the commit for which it had waited.

**Fix.** It starts before the latest overlapping commit of a definition, which waits until it has reached its lock. A winner outside a transaction gets one for that time.

**Cost.** None measured.

**Test.** `catalog_test.go` in `internal/replay/live`.
