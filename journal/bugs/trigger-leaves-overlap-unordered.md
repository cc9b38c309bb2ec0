# Overlapping requests that conflict only through an undeclared trigger have no edge

**Found by** a review of the documented limits.

**No fix is possible.** An `UPDATE` of `jobs` overlaps a count of `audit`, which returns 2. Two histories give this recording:

1. `audit` has one row, a trigger adds one, and the count follows.
2. `audit` has two rows, and the count precedes the `UPDATE`.

Any edge is wrong in one of them. An ordinary replay gives both scripts their recorded replies, and a live replay finds the order by trials.

**Label.** `peers` and `races` name the servers with a hidden schema, and a `trigger` in `inference.toml` orders the requests. See [assumptions](../edge-assumptions.md).

**Test.** `TestDeclaredTriggerOrdersOverlappingStatements` in `internal/analysis/causal`.
