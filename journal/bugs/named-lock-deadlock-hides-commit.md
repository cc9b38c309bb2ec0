# A deadlock of `GET_LOCK` hid a commit

- **Found by:** an independent test of the clients and connectors, with a real server.
- **How it showed:** a write that was committed after error 1213 of `GET_LOCK` had no edge, and `history --key` omitted its `COMMIT`. A live replay rolled it back.
- **Cause:** every error 1213 was taken for a rollback, whatever the next reply showed.
- **Fix:** a deadlock of a statement that has only named locks keeps the transaction, in the live replay too. After any other, the decoder keeps the aborted transaction until the next status flags, and resumes it if they show it open.
- **Cost:** if a procedure, or a statement with both a table and `GET_LOCK`, is the victim and the next reply shows nothing, the earlier writes are uncertain. A live replay still rolls such a transaction back.
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`, and `TestDeadlockOfNamedLocksKeepsTheTransaction` in `replay/live`.
