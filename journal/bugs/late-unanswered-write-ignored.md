# A write that took effect over 10 s after its timeout reversed a `likely` edge

**Found by** an independent test of the connectors, as a lead.

**Symptom.** A read that returned the value of a timed-out write got a `likely` edge from an overlapping retry.

**Cause.** After 10 s an unanswered write no longer counted as a possible source.

**Fix.** At any age, one that no read has shown makes the edge from an overlapping write of its value a guess.

**Test.** `TestTimedOutWriteMayTakeEffectMuchLater` in `internal/analysis/causal`.
