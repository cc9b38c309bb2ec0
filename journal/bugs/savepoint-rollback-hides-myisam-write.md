# A rollback to a savepoint hides a write to a MyISAM table

- **Found by:** a comparison with MariaDB during the fix of [rollbacks to a first savepoint](rollback-to-first-savepoint-counts-as-commit.md).
- **How it showed:** the write remains on the server, but has no edges.
- **Cause:** the traffic does not show the engine of a table.
- **Failed attempt:** keeping the writes as uncertain if the reply has a warning [kept InnoDB writes too](savepoint-warning-revives-rolled-back-write.md).
- **Partial fix:** after a warning, the undone writes are possible operations of `ROLLBACK TO`. Each has edges only if a read may have returned its value. Adding the possible effects of triggers too gave the read of an InnoDB row a second writer.
- **Cost:** indexes are rebuilt. `history` and `races` do not list the write, and a rolled-back write of many rows has needless edges.
- **Last fix:** `why`, `races` and `history` count such a write once a read returns its value. Until then `history` lists its request with a note. `TestFixedIssues` has a subtest with this name.
- **Tests:** `TestReadDecidesWhetherAWriteWasRolledBack` in `analysis/causal`, and `TestMyISAMWriteSurvivesARollbackToASavepoint` in `analysis/protocol/sql`.
