# A query that read no row seemed to take the snapshot

- **Found by:** an independent test of the clients and connectors, with a real server.
- **How it showed:** after a query of `information_schema` or with `WHERE 1=0`, a read had a `likely` edge to the write whose value it returned.
- **Cause:** every query without a lock counted as the snapshot. InnoDB takes it at the first row access.
- **Fix:** `information_schema`, `performance_schema`, false comparisons of constants in `WHERE`, and `LIMIT 0` take none. A rollback to a savepoint that precedes every table ends the snapshot, as it does in InnoDB. Cases that only the schema shows [remain open](myisam-query-counts-as-snapshot.md).
- **Cost:** if the first query reads a temporary table, whose engine is not known, the later reads of its transaction may be stale.
- **Test:** `TestInnoDBTakesTheSnapshotAtTheFirstRowAccess` in `analysis/protocol/sql`.
