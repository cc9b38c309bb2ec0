# Writes before a lock timeout hid the true writer

- **Found by:** an independent test of the fixes to MySQL transactions, with a real server.
- **How it showed:** with `innodb_rollback_on_timeout`, error 1205 and `COMMIT`, a read had a `likely` edge from the rolled-back write and none from the write of its value.
- **Cause:** the writes were marked uncertain, which makes the rules ignore that the value differs.
- **Fix:** they are no longer marked, so the read has its edge from the true writer again.
- **Cost:** the rolled-back writes [count as committed](rollback-on-timeout-counts-as-commit.md).
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql` requires a certain write after error 1205 and `COMMIT`.
