# An unanswered write was delayed to explain a later value

**Found by** an independent test of management scripts.

**Symptom.** A `PUT` or the `DEL` of a lock whose reply was lost followed a later write, by a `likely` edge.

**Cause.** It was chosen as the source of a value although a `PATCH` or an expiry explained it. It also stayed a source after a write had observed and replaced it.

**Fix.** If a rival exists and another write has intervened, it is no source. A write that observed it overwrites it. An edge into a write that is only assumed to have applied is a guess, unless the times give it.

**Cost.** None measured.

**Test.** `TestUnansweredWriteIsNotDelayedToExplainAValue` in `internal/analysis/causal`.
