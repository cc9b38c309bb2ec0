# A failed `CALL` weakened later edges and hid a lost update

**Found by** an independent test, as a regression of an unreleased fix.

**Symptom.** A read was guessed to follow a write that it had not seen.

**Cause.** The call counted as a direct write of any row.

**Fix.** Its write is indirect, like that of a trigger or a failed definition.

**Test.** `TestFailedCallKeepsTheEvidenceOfAnInitialValue` in `internal/analysis/causal`.
