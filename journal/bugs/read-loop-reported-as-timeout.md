# `why` called a loop over the lines of a file a poll

**Found by** an independent test of shell scripts.

**Symptom.** For `while read host; do ...; done <hosts`, `why` said that the script "polled files 3 times, and the reply never changed".

**Cause.** Reads of a file were compared by their summaries, which have only the path.

**Fix.** Reads through one open file description that return different bytes are no repetitions.

**Regression.** An independent check found that this lost the timeout of a script that follows a growing log. Reads are now a poll whatever they return if their process met the end of the file, or returned to its start, three times.
Counting the two together made two passes over a file a poll, as another independent check found.
If another recorded script writes that log, the timeout is still missed: `TestPollOfAGrowingLogIsATimeout` is expected to fail.

**Test.** `TestReadLoopIsNoPoll` in `internal/debug/explain`.
