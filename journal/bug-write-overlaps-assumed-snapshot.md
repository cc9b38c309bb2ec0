# A write that overlapped a snapshot gave a false stale read or a wrong `likely` edge

**Found by** an independent test of the connectors.

**Symptom.** With `REPEATABLE READ` as the default of a PostgreSQL server, a later query of the transaction was reported as stale, or as a `likely` reader of a write that it did not see.

**Cause.** The assumed isolation level was questioned only for a write that started after the snapshot ended, and only if its value was known to differ.

**Fix.** A write that overlaps the snapshot counts too. If no value shows the level, the edge from a write of an unknown value is a `guess`.

**Cost.** Such edges are also guesses on a server with the usual default, unless a value or a statement shows the level.

**Test.** `TestWriteThatOverlapsTheSnapshotShowsTheLevel` and `TestWriteThatOverlapsTheSnapshotIsNotLikelyObserved` in `internal/analysis/causal`.
