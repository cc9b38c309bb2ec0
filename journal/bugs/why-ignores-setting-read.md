# `why` blamed a handled error when the script had failed on a setting

An independent test of the last fixes found it. A script ignored the error of `CREATE SCHEMA`, and failed on the result of `SHOW wal_level`. `why` called the error the last thing that the script had learned.

**Cause.** `isSubstantial` ignored every request without a key, so that `SELECT row_count()` would not hide the statement before it. `CONFIG GET` and `INFO` of Redis had the same fault.

**Fix.** A query without a key is an input, unless it returns a constant or a result of the previous statement. Experiments mutate it like any other.

**Test.** `TestQueryOfASettingIsLaterWork`.
