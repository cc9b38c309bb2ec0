# A live replay assigned a user variable twice

- **Found by:** an independent test of the clients.
- **Symptom:** `SELECT @total + sum(bytes) INTO @total` as the second query of a MariaDB transaction stored 110 in place of 105, with the status `reproduced`. `@row := @row + 1` diverged on an identical server.
- **Cause:** the later queries of a snapshot are executed in advance, and an undone trial is repeated. No rollback restores a variable.
- **Fix:** the check of a snapshot ends before the first statement that assigns a variable, if the transaction reads one or has written. A statement that computes a variable from its previous value gets no trial.
- **Cost:** such a statement follows the inferred order, and only a further pass can correct that, so [it can diverge](live-variable-query-is-not-tried.md).
- **Limit:** an assignment in a trigger is not seen, nor is [a view that draws IDs](live-view-draws-id-twice.md).
- **Tests:** `TestUserVariableIsAssignedOnce` and `TestTrialConstraintsComeFromTheGrammar`.
