# Open: a rollback to a savepoint hides a write to a MyISAM table

- **Found by:** a comparison with MariaDB during the fix of [rollbacks to a first savepoint](rollback-to-first-savepoint-counts-as-commit.md).
- **How it shows:** the write remains on the server, but has no edges.
- **Cause:** the traffic does not show the engine of a table.
- **Failed attempt:** keeping the writes as uncertain if the reply has a warning [kept InnoDB writes too](savepoint-warning-revives-rolled-back-write.md).
- **Test:** `TestMyISAMWriteSurvivesARollbackToASavepoint` in `analysis/protocol/sql` is expected to fail.
