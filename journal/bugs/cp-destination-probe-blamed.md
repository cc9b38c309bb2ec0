# `why` blamed the missing destination of `cp` for a missing source

**Found by** an independent test of `why`.

**Symptom.** If the source of `cp` is missing, `why` blames the missing destination.

**Cause.** `explainFailedCall` accepted any recent `ENOENT`, and the failed `stat` of the source is no access.

**Fix.** An `ENOENT` is no finding if the message reports that error only for another path [in quotes](cleanup-check-hides-missing-file.md), which the process failed to find afterwards. `why` then quotes the program's message, or names the absent file.

**Cost.** None is known.

**Test.** `TestFixedIssues/cp-destination-probe-blamed` in `test/reproducers`.
