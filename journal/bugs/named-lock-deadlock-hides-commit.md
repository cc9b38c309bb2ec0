# A deadlock of `GET_LOCK` hid a commit

- **Found by:** an independent test of the clients and connectors, with a real server.
- **How it showed:** a write that was committed after error 1213 of `GET_LOCK` had no edge, and `history --key` omitted its `COMMIT`. A live replay rolled it back.
- **Cause:** every error 1213 was taken for a rollback, whatever the next reply showed.
- **Fix:** a deadlock of a statement that has only named locks keeps the transaction, in the live replay too. If the statement also has a table, or is a procedure with autocommit on, the decoder keeps the aborted transaction until the next status flags, and resumes it if they show it open.
- **Cost:** none. Such a statement can still [hide the commit](named-lock-deadlock-with-table-hides-commit.md), and [a live replay rolls it back](named-lock-deadlock-with-table-diverges.md).
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`, and `TestDeadlockOfNamedLocksKeepsTheTransaction` in `replay/live`.
