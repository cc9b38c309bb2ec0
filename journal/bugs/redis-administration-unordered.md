# `CONFIG SET`, `ACL SETUSER`, `SCRIPT LOAD` and `GETEX PERSIST` had no edges

**Found by** an independent test with real programs.

**Symptom.** A `SET` that failed with OOM was not ordered after the change of `maxmemory`.

**Cause.** They had no write operation.

**Fix.** The first three write one key for the state of the server, which `AUTH`, refused commands and the first call of a script read. `GETEX` writes the time to live.

**Test.** `misleading_test.go` in `internal/analysis/causal`. `misstated_test.go` in `internal/analysis/protocol/decode`.
