# A failed combination of one run kept nothing

**Found by** independent test of the administrator's commands.

**How it showed.** The filter of `seal incident` matched one reused name. Its passing starts expired, and the ID no longer opened.

**Cause.** Only a summary with several runs counts as a combination.

**Fix.** The seal saves a record with the streams that it keeps once the run has failed, and `rm` of the name removes that.

**Cost.** A new kind of record, which earlier releases ignore.

**Test.** `TestFailedCombinationOfOneRunKeepsItsStarts`.
