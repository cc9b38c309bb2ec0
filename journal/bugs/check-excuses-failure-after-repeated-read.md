# check discarded failed attempts in which a script had repeated a request

- **Found by:** an independent test of the commands for on-call engineers.
- **Symptom:** `fixed` for an audit that reads until its value is stable, and for a script that gives up on a lock after half of its change.
- **Cause:** one repeated request and one second excused a script, and with it every other failure of the attempt.
- **Fix:** only a try for a lock counts after a second. A read needs over 10 tries and another error than the recorded one. Other failures must also occur in an attempt without the waiter. The last line counts the excused attempts.
- **Rejected:** counting each attempt whose `--assert` fails. That rejects every lock with a timeout, since most assertions need the work of all scripts.
- **Failed attempt:** excusing no waiter that reads anything else. A second independent test got `still_fails` for a correct lock whose error message names the owner. Only the data of the race counts now.
- **Cost:** one attempt for each set of waiters.
- **Tests:** `TestWaiterIsExcusedOnlyIfItLeavesNoDamage`, `TestRepeatedReadIsNoWaitForALock`.
