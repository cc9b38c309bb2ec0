# `history` and `races` took minutes on a run with many refused requests

**Found by** an independent test of the promises under load.

**Symptom.** `history --peer --limit 0` took 8.5 minutes for 79,000 Redis requests, many of them a refused `SET NX`. `races` did not end within 100 s.

**Cause.** For each refused request, the search for a lock holder read all requests.

**Fix.** These searches share a budget of 4 million requests. Beyond it, `history` marks a refused request as `not examined`, and `races` says that it stopped at a limit. A deadlock that the service reported is always examined, and `why` has eight times that budget. The test for a plain creation counts too, and the search for a lost lock reads only the acquisitions since that lock was taken.

**Failed attempt.** Skipping the search for a request that did not wait changed little: neither command ended within 100 s.

**Cost.** A large selection loses the notes of later refusals. With the budget alone, on busy cores, `history` took 10 s on that run and `races` 57 s. The other two changes cut the processor time for a generated run of 70,000 requests from 36 s to 10 s.

**Test.** `TestSearchesForLockHoldersAreBounded` checks the budget and its notices. It sets the new counter, so it cannot run without the fix; the recording was rerun instead.
