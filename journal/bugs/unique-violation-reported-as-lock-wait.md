# `why` said that a statement did not get a lock which it got

An independent test of the on-call commands found it with two concurrent `CREATE TABLE IF NOT EXISTS`.

**Cause.** Any rejected request that had waited for a holder was a lock wait.

**Fix.** A duplicate error after the wait is a write conflict.

**Tests.** The scenario `sql_table_created_twice`.
