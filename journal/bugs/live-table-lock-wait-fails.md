# A query behind `LOCK TABLES` stalled a live replay

**Found by** an independent test with real programs.

**Symptom.** It failed with status 4 after 10 s.

**Cause.** A trial failed at row locks, but waited at metadata locks.

**Fix.** It also sets `lock_wait_timeout` to 0.

**Test.** `session_test.go` in `internal/replay/live`.
