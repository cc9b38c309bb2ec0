# `why` missed the timeout of a poll that seeks

**Found by** an independent test of the fixes to `why`.

**Symptom.** A poll that rereads a changing file after a relative seek, or that rewinds it only twice, gets no timeout.

**Cause.** Reads with different results count as a poll only after three rewinds to offset 0 or three reads at the end, because a loop over lines was reported as a timeout.

**Attempts.** Counting every seek that returned 0 reported two passes over a file as a timeout, and was narrowed.

**Fix.** A read that follows both a pause and a seek to either end is another attempt, and the first read counts too. `SEEK_CUR` does not count, since a shell uses it after each line.

**Test.** `TestPollOfTheTailOfAFileIsATimeout`.
