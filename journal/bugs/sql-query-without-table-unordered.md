# An SQL query without a table had no edges

**Found by** an independent test of the connectors.

**Symptom.** `SELECT to_regclass('ports')` did not follow the `CREATE TABLE` that it saw, nor `SELECT @@read_only` its `SET GLOBAL`.

**Cause.** Such a statement had no operation, and only requests with operations are ordered.

**Fix.** Every query without a table, and every `SHOW`, `SET`, `EXPLAIN` and `PREPARE`, reads the key `server:state`. It is thus ordered against schema changes and unknown statements, and by `unseen_conflict` against other writes.

**Test.** `TestQueryWithoutTableFollowsWrite` in `internal/analysis/causal`.

**Regression.** `why` counted the read of `server:state` as later work, so a `SELECT row_count()` made the cause of the scenario `StagingTableEmptiedByPeer` of `testbed/whycheck` `unconfirmed`. That read no longer counts. Test: `TestQueryWithoutTableDoesNotHideLastRead` in `internal/debug/explain`.
