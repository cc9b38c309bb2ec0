# A poll that saw a path absent, present and absent did not follow the removal

- **Found by:** A tester.
- **Symptom:** Without an access between the checks, the poller replayed before the removal.
- **Cause:** Equal checks between two accesses are one request, which the first absence explains.
- **Fix:** A state that has recurred also follows the last change of its path.
- **Test:** `TestRecurringStateFollowsItsLastCause`.
- **Cost:** One more map look-up for each check.
