# Numbered steps of a long job expired before it failed

**Found by** review of the retention fixes.

**How it showed.** A job ran `step0` to `step6` on seven days, and the last failed. The first three were gone by then. The seeded retention test had been given letters instead of numbers, which hid this.

**Cause.** So that a script with the date in its name could expire, all digits and the host were ignored when starts were compared.

**Fix.** Only calendar dates and Unix times are ignored, and the host must match. The whole command line had been ignored after one retention period, which lost the first steps of a loop over devices in the same way. That now takes ten.

**Cost.** A name whose script names have a counter, or a new host at every start, is kept until it is no longer used. `ls` shows that time. One whose arguments change otherwise than in a date takes up to ten times the space. One older test required `job0` to `job4` to expire one by one, which cannot be told from this bug; its scripts now have dates.

**Test.** `TestNumberedStepsOfALongJobStayUntilItFails` and `TestOnlyTheDateMayDifferBetweenRepetitions`. `TestNothingIsDeletedAgainstAPromise` has its numbers again.
