# A failed `SET DEFAULT ROLE` seemed to roll back

- **Found by:** an independent test of the fixes to MySQL transactions, with a real server.
- **How it showed:** a write that the statement had committed before it failed had no edges.
- **Cause:** a reply without an open transaction counted as a rollback after any error.
- **Fix:** it does so only if the failed statement cannot commit.
- **Cost:** none. The write belongs to the next statement.
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
