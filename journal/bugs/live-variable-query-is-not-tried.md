# Open: a query that updates a user variable can diverge in a live replay

- **Found by:** an independent test of the fix for [variables](live-snapshot-query-runs-twice.md).
- **Symptom:** with concurrent writers, `SET @r = 0; SELECT @r := @r + 1, v FROM t` gets the rows of another moment. So can a later query that only assigns a variable, in a transaction that reads one or has written.
- **Cause:** no rollback restores a variable, so the first gets no trial and neither checks a snapshot. Further passes do not always find the order.
- **Attempt:** executing them twice, as before, gave false states. The rule was narrowed for [initialized](live-assignment-skips-snapshot-check.md) and [harmless](live-idempotent-variable-loses-trial.md) variables.
- **Lead:** save and restore the variables around a trial.
- **Test:** `TestQueryThatUpdatesAVariableChecksTheSnapshot` in `internal/replay/live` is expected to fail.
