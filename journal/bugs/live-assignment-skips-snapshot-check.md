# Row numbers in a later query of a transaction made a live replay diverge

- **Found by:** an independent test of the fix for [variables](live-snapshot-query-runs-twice.md).
- **Symptom:** with concurrent writers, `SELECT @r := @r + 1, v FROM t, (SELECT @r := 0) r` got the rows of another snapshot in 4 of 12 recordings.
- **Cause:** no query that assigns a variable was executed in advance, so nothing checked the snapshot.
- **Fix:** such a query is executed in advance unless the transaction has written, or one of its statements reads the previous value of a variable.
- **Test:** `TestQueryThatInitializesItsVariableChecksTheSnapshot`.
