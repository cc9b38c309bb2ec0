# The SQL parser

## Problem

Version 0.1.0 matched a few statement forms by hand and found tables by the keyword before them. It missed `DELETE ... USING`, a table after a subquery or a join
condition, and everything under `CREATE TEMP TABLE ... AS`. `IN` lists and aliases fell back to whole tables. The plan was to replace it by a maintained parser
that builds without cgo, for PostgreSQL and for MariaDB.

`reprise record` is the same binary and starts once for every script, so package initialization counts. `why` and `replay` are interactive, so the first parse counts too.

## Candidates

Each was linked into an otherwise empty program (1.7 MB stripped). Coverage is on two model-written lists of 36 statements, which mix ORM output with each server's own syntax; they
lean towards the unusual, and are not a sample of real traffic. Start-up is the median of 300 alternating runs on a shared machine, where `reprise --version` of 0.1.0 took 9.3 ms.

| Parser | Licence | PostgreSQL | MariaDB | Binary | Start-up | First parse | Each parse |
|---|---|---|---|---|---|---|---|
| none | | | | | 3.8 ms | | |
| `wasilibs/go-pgquery` (PostgreSQL's grammar, in WebAssembly) | MIT | 36 | 15 | +8.9 MB | 7.2 ms | 1.9 to 2.4 s, 280 MB | 150 to 170 µs |
| `pingcap/tidb/pkg/parser`, April 2026, MariaDB mode | Apache-2.0 | 11 | 27 | +16 MB | 8.0 ms | 0.3 ms | 12 µs |
| `vitess.io/vitess` 0.24.4 | Apache-2.0 | 9 | 25 | +6.0 MB | 7.2 ms | 0.2 ms | 7 µs |
| package `syntax` | | 35 | 33 | about 0.1 MB of code | no initialization | | 1.4 µs cached, 22 µs not |

Part of each library's start-up is packages that `reprise` has anyway, such as protobuf. Their own packages take about 1.2 ms (go-pgquery), 1.3 ms (TiDB) and 0.5 ms or more (Vitess), by
`GODEBUG=inittrace=1`. The figures of `syntax` were taken later, on a busier machine. Its four misses are `DO`, `CALL` and `EXECUTE IMMEDIATE`, whose effects no parser can know, and `FOR SYSTEM_TIME`.

Three ports of PostgreSQL's grammar to Go (`pgplex/pgparser`, `bytebase/omni`, `multigres`) were not available to us and were not measured. One of them could change the decision for PostgreSQL.
The newest TiDB parser needs a later Go. `pg_query_go` needs cgo.

## Decision

No library fits. go-pgquery is exact, but compiles its WebAssembly for two seconds in every command that decodes a statement. A cache by shape hides the 150 µs, but not that.
Both MySQL parsers refuse `INSERT ... RETURNING`, which MariaDB has and ORMs use. Two libraries would also mean two trees to walk, and a lexer of our own in any case, to find the shape without parsing.

So `syntax` is ours, for both dialects. It does not validate, because the server has. It nests parentheses, cuts clauses at their keywords, and accounts for every token of a `FROM` clause.
Anything left over makes the statement unknown, which conflicts with everything. That is the difference from 0.1.0, whose failures were silent.

## Checks

- go-pgquery served as a reference once. Of the 235 distinct queries and modifications in its test files, none lacked a table that PostgreSQL's parser found. One was unknown, a bulk `INSERT` past the size limit.
- `TestFootprintsAgreeWithServers` is the lasting check; see [sql-footprints.md](sql-footprints.md).
