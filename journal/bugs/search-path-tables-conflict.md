# Open: tables of one name in two schemas conflict

**Found by** a review of the documented limits.

**No fix is possible.** One script updates `ports` in the schema `first`. Another then reads `ports` in `second`, and gets another value. Two histories give this recording:

1. They are two tables, and the edge is needless.
2. `second.ports` is a view that computes its column from `first.ports`, and the edge is a real conflict.

The times give the direction of the edge, so it is a true order in both. Values are kept apart by schema, so none proves an edge between the two.

**Test.** `TestTablesOfTwoSearchPathsDoNotConflict` in `internal/analysis/causal` is expected to fail.
