# `why` called a loop over the lines of a file a poll

**Found by** an independent test of shell scripts.

**Symptom.** For `while read host; do ...; done <hosts`, `why` said that the script "polled files 3 times, and the reply never changed".

**Cause.** Reads of a file were compared by their summaries, which have only the path.

**Fix.** Reads through one open file description that return different bytes are no repetitions. Reads at the end of a file that does not grow still are.

**Test.** `TestReadLoopIsNoPoll` in `internal/debug/explain`.
