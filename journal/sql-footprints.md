# Footprints of SQL statements

## Problem

On real PostgreSQL, 0.1.0 found 0% of the write-to-read orderings through `UPDATE ... WHERE id IN`, 26% through an alias or a join, and 53% through a predicate. It also claimed what it could not know:
that `state = 'new' LIMIT 1` is a row, that `SET v = 1.6` stores 1.6, that an upsert writes every column. MariaDB was opaque.

## What is a row, without the schema?

- **Ask the server for its catalog.** Replay has no server, and recording adds no traffic.
- **Learn keys from MySQL's column flags.** Connections are decoded independently, so two of them would name one row differently. The flags are used only within the result that has them.
- **Chosen: a key is the set of rows with those values.** A write may use it if it changed that whole set and the set was one row. A read may use any columns that the row has.
  Only inserts and returned rows need an assumption, which is that a column named like `id` is unique.

Other equalities beside `id` stay in the key, because `(tenant, id)` is a common primary key. Flags and version columns are dropped from it. A row that is found by `name` and returns its `id`
is listed under both keys; with only `id`, an application that always uses `name` would have lost the evidence of values that 0.1.0 had.

## What is a value?

The first idea was to drop every written value that some type would reformat. That loses IP addresses, tokens and JSON in text columns. The reply has the column's type and the statement does not, so
the decision moved to the read: timestamps, `jsonb` and the like are read without a value. Writes lose only the spellings of numbers and Booleans. Booleans became 1 and 0, since `'1'` is too common a parameter to give up.

## Side effects

Making every statement conflict with everything is safe, and useless to `races`. Instead the decoder adds indirect operations where a schema usually has them: the rest of an updated row, any table after a
`DELETE`, any table before a reference is set. Views and audit tables need the whole recording, so they are left to inference.

## Wrong guesses

- A MySQL `UPDATE` that matched a row and changed nothing was first a read. The server locks the row and fires its triggers. As a write, the write-to-read orderings found in one idle MariaDB recording rose from 99.34% to 99.87%.
- Such an `UPDATE` also leaves the snapshot's version visible, so a later query of the transaction's own row is no evidence in InnoDB.
- The results of `CALL p(); DELETE ...` were paired by counting, which gave the procedure's OK to the `DELETE`. After a result set of an unknown statement, the rest is now unknown.
- Random writes against both servers, checking that a changed result implies overlapping footprints and that each claimed value is in the table, found three false claims in the first 3,000 writes. A returned row whose only column was NULL was taken for
  the padding of an outer join, and so for absent. A duplicate key between two rows of one `INSERT` was said to exist. A predicate that returned one row was narrowed to that row, and missed a second one that was inserted.
