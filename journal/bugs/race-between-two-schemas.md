# `why` confirmed a lost update between the tables of two schemas

An audit of the known limits suspected it, and two scripts that updated `t1.p` and `t2.p` showed it.

**Cause.** A namespace has no schema, because the search path does not say which one has the table.

**Fix.** `resolveSchemas` takes a schema as certain if any statement names the table with it, and rows of two certain schemas do not overlap. If only the search paths differ, the text says "may have" and is not confirmed. Scans and the edges of the index still conflict across schemas.

**Tests.** The scenario `sql_tables_of_two_schemas`.
