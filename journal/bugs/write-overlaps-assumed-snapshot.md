# An assumed isolation level gave false stale reads and wrong `likely` edges

**Found by** an independent test of the connectors, and then by the order check with scripts that set no level.

**Symptom.** With another default level than the usual one, a query was reported as stale, or as a `likely` reader of a write that it did not see.

**Cause.** The assumption was questioned only for a write of the same row that started after the snapshot ended, and only if its value was known to differ.

**Fix.** A write that overlaps the snapshot can show the level too. If no value shows it, any write between the two placements makes the edges by time into the read guesses, and so is an edge from a write that overlaps an assumed snapshot. A first attempt handled only the overlap, and left 3 of 4 wrong edges.

**Cost.** Right edges are lowered too: 20 short recordings of PostgreSQL with the usual default have 6,684 `likely` edges instead of 6,732.

**Test.** `sql_overlap_test.go` in `internal/analysis/causal`, and `placement_test.go` in `internal/analysis/infer`.
