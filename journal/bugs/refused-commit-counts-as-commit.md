# The writes of a refused `COMMIT` belonged to the next statement

- **Found by:** an independent test of the clients and connectors, with a real server.
- **How it showed:** after MariaDB became read-only and `COMMIT` failed with 1290, `SELECT 1` was the writer of the row.
- **Cause:** only errors 1213 and 1020 ended a transaction, and the next status without one counted as a commit.
- **Fix:** a failed commit rolls back, also the implicit one of `BEGIN`, `LOCK TABLES` or `SET autocommit`. If neither the failed statement nor the next can commit, a reply without an open transaction shows a rollback.
- **Cost:** none.
- **Test:** `TestTransactionOnAServerThatBecomesReadOnly` and `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
