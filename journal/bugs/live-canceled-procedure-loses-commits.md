# A live replay skipped a canceled procedure and reported `reproduced`

**Found by** an independent test of live replay, as a regression of an unreleased fix.

**Symptom.** The scratch database lacked the batches that the procedure had committed.

**Cause.** Every canceled statement was skipped.

**Fix.** One that may have left an effect is a divergence, and is not executed.

**Cost.** A canceled procedure that had committed nothing diverges too.

**Test.** `TestCanceledProcedureIsDivergence` in `internal/replay/live`.
