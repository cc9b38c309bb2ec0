# A rollback to a savepoint that began its transaction was ignored

- **Found by:** an independent test of the clients and connectors, with a real server.
- **How it showed:** with autocommit off and `SAVEPOINT` as the first statement, `COMMIT` had the writes that `ROLLBACK TO` had undone.
- **Cause:** the reply to that `SAVEPOINT` shows no open transaction, so the decoder dropped the savepoint. It then ignored the successful rollback to an unknown name.
- **Fix:** such a savepoint precedes the transaction, so the rollback undoes every write. If an unknown statement or a gap may have set it, the writes become uncertain.
- **Cost:** none.
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
