# The first step of a long job expired while the job ran

**Found by** independent test of the stores.

**How it showed.** A run lost its first script, with no gap, while `ls` showed it as running or with a later expiry time.

**Cause.** Each start expired by its own age unless the run had already failed. `ls` showed the time of the last one.

**Fix.** Only a repetition expires by itself. All other starts expire with the last one, and `ls` says when a run has repetitions. A name counts as long-lived, so that command lines need not match, only if a start *began* a retention period after another ended, by the clocks of both the hosts and the stores.

**Cost.** A reused run name whose script name or host differs at every start is kept until it is no longer used.

**Test.** `TestNoStepOfAJobExpiresBeforeTheListedTime` and `TestWhichStartsOfARunExpire` in `internal/recording/retention`. Two older test cases required the fault, and now use repeated scripts.
