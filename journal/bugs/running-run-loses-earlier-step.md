# The first step of a long job expired while the job ran

**Found by** independent test of the stores.

**How it showed.** A run lost its first script, with no gap, while `ls` showed it as running or with a later expiry time.

**Cause.** Each start expired by its own age unless the run had already failed. `ls` showed the time of the last one.

**Fix.** Only a repetition expires by itself. All other starts expire with the last one, and `ls` says when a run has repetitions. A name counts as long-lived, so that command lines need not match, only if a start *began* a retention period after another ended, by the clocks of both the hosts and the stores.

**Cost.** An independent review found that the first fix never expired a name whose script name has the date. In a long-lived name without a kept start, scripts that differ only in digits or in their host then counted as repetitions, which [lost numbered steps](numbered-steps-expire.md). Only a date may differ now. One whose scripts differ otherwise at every start is kept until it is no longer used.

**Test.** `TestNoStepOfAJobExpiresBeforeTheListedTime` and `TestWhichStartsOfARunExpire` in `internal/recording/retention`. One older case required the fault, and now uses a repeated script.
