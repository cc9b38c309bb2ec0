# Setting and reading a System V semaphore ordered nothing

- **Found by:** a review of the documented limits.
- **How it showed:** a `semop` that `SETVAL` had released could replay first.
- **Cause:** `semctl` had no rule.
- **Fix:** the next wait of each process follows `SETVAL`, and `GETVAL` follows the last change.
- **Limits and cost:** `SETALL` records neither the values nor their number, and stays unordered.
- **Test:** `indirect_test.go` in `analysis/causal`.
