# Writes before a deadlock in a procedure counted as committed

- **Found by:** an independent test of the fixes to MySQL transactions, with a real server.
- **How it showed:** after a deadlock of rows in `CALL`, the next `BEGIN` or `COMMIT` had the writes, and `why` named it in place of the true writer.
- **Cause:** the deadlock might have been one of named locks, so the decoder resumed the transaction with uncertain writes. An uncertain write hides an earlier one even if its value differs from that of the read.
- **Fix:** only status flags resume a transaction.
- **Cost:** a deadlock of named locks in such a statement can [hide the commit](named-lock-deadlock-with-table-hides-commit.md). A later fix has restored the edges.
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
