# Open: reads beyond the ring are lost if their file changes

**Symptom.** They become a gap if the file is overwritten or truncated before its upload ends.

**Cause.** Once the ring is full, the agent takes further reads from the file afterwards.

**Fix.** Reads that fit in the ring are now saved from it. For the others none is possible within the promises: with a paused agent, the bytes exist only in the file.
A script may not wait, its ring is bounded, and any unrecorded process may overwrite the file without notice.

**Test.** `TestReadsThatExceedRingSurviveTruncation` is expected to fail.
