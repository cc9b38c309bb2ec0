# `races` missed a write skew through a count

**Symptom.** Two transactions counted the engineers on call and each went off call. `races` found none, although the index had both `read_write` edges.

**Cause.** Such an edge names the whole row. An `UPDATE` has only a trigger's possible write on that footprint, which `races` ignores. Its own writes are on columns, and were never examined. Inserts and deletes were not affected.

**Fix.** `races` examines each write of the edge's target that overlaps the edge's key.

**Test.** `TestRacesIncludeAggregatesAndPredicateReads`.
