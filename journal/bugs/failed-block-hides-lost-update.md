# A failed `DO` block weakened later edges and hid a lost update

**Found by** an independent test of the order, as a regression of an unreleased fix.

**Symptom.** A read was guessed to follow a write that it had not seen.

**Cause.** Every failed block or call counted as a write of any row.

**Fix.** A block whose body names neither `COMMIT` nor `CALL`, and a call that the server could not resolve, write nothing.

**Test.** `TestFailedBlockWithoutCommitWritesNothing` in `internal/analysis/causal`.
