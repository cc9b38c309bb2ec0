# A value that a trigger stored can reverse an edge

**Found by** a review of the documented limits.

**No fix is possible.** An `UPDATE` of `jobs` is complete at 15 ms. An `UPDATE ports SET v = 5` runs from 22 to 27 ms, and a query from 20 to 50 ms returns 5. Two histories give this recording:

1. There is no trigger, and the query runs at 30 ms.
2. A trigger of `jobs` has stored 5, and the query runs at 21 ms.

The schema is not in the traffic, and nearly every run has an earlier write of another table. The edge is already a guess if the write outlasts the query, or an earlier request sent that value for the same column.

**Label.** The edge states `no_trigger`, and a `trigger` in `inference.toml` makes it a guess. See [assumptions](../edge-assumptions.md).

**Test.** `TestValueOfARowAssumesNoTrigger` in `internal/analysis/causal`.
