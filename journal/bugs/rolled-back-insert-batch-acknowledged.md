# A batch of inserts that was rolled back counted as acknowledged

- **Found by:** an independent test of the clients and connectors, with a real server.
- **How it showed:** `history` listed a PostgreSQL request as `acknowledged` whose second `INSERT` had failed, if the table had a serial ID.
- **Cause:** a request with an error stayed acknowledged if it had any mutation, and the step of the sequence is one.
- **Fix:** that step does not count for the outcome. The request keeps it, since no rollback undoes it.
- **Cost:** none.
- **Test:** `TestRolledBackInsertBatchFails` in `analysis/protocol/sql`.
