# `DROP TEMPORARY TABLE` seemed to commit

- **Found by:** an independent test of the clients and connectors, with a real server.
- **How it showed:** after `DROP TEMPORARY TABLE IF EXISTS` of a missing table, writes that MariaDB later rolled back had edges.
- **Cause:** the parser discarded `TEMPORARY`, and the decoder applied the implicit commit of a definition although the reply showed an open transaction.
- **Fix:** a definition commits only if its reply has no open transaction, which also covers `DROP PREPARE` and temporary sequences. An error has no status flags, so the parser keeps `TEMPORARY`, and a refusal by `read_only` or XA does not commit.
- **Cost:** none.
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
