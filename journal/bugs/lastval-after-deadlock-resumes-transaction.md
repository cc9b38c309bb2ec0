# `LASTVAL` after a deadlock resumed the transaction

- **Found by:** an independent test of the fixes to MySQL transactions, with a real server.
- **How it showed:** with autocommit off, `COMMIT` had the writes that a deadlock of rows had rolled back.
- **Cause:** `SELECT LASTVAL(s)` begins a transaction, and the decoder took its status flag for that of the aborted one.
- **Fix:** a transaction is resumed only after a deadlock of a statement with `GET_LOCK`, or of a procedure with autocommit on.
- **Cost:** with autocommit off, a deadlock of `GET_LOCK` in a procedure [hides the commit](named-lock-deadlock-with-table-hides-commit.md).
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
