# Open: `why` misses the timeout of a script that follows a log

**Found by** an independent test of `why`.

**Symptom.** No timeout is named if another recorded script writes the log.

**Cause.** Not established.

**Attempts.** None was attempted.

**Test.** `TestPollOfAGrowingLogIsATimeout`, expected to fail.
