# Open: reads beyond the ring are lost if their file changes

**Symptom.** They become a gap if the file is overwritten or truncated before its upload ends.

**Cause.** Once the ring is full, the agent takes further reads from the file afterwards.

**Fix.** Reads that fit in the ring are now saved from it. A fix for the others was not attempted.

**Test.** `TestReadsThatExceedRingSurviveTruncation` is expected to fail.
