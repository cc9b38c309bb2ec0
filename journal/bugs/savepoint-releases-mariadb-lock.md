# A `COMMIT` seemed to release a lock that a rollback to a savepoint had released

- **Found by:** an independent test of scripts, with a proxy that delays requests and replies.
- **How it showed:** on MariaDB it was `likely` to precede an `UPDATE` that had come first.
- **Cause:** InnoDB was assumed to keep all locks. It releases them if the savepoint precedes its first statement.
- **Fix:** both the rollback and the end of the transaction are uncertain releases of the locks after the savepoint.
- **Cost:** the edge to a real waiter for such a lock may be a guess.
- **Test:** `TestRollbackToASavepointMayReleaseALockOfMySQL` in `analysis/causal`.
