# Tables of one name in two schemas had races

**Found by** a review of the documented limits.

**The recording cannot decide.** One script updates `ports` in the schema `first`. Another then reads `ports` in `second`, and gets another value. Two histories give this recording:

1. They are two tables, and the edge is needless.
2. `second.ports` is a view that computes its column from `first.ports`, and the edge is a real conflict.

The times give the direction of the edge, so it is a true order in both. Values are kept apart by schema, so none proves an edge between the two.

**Fix.** The edge stays. `races` leaves out a pair with different first schemas and says so, and `why` confirms no cause that has one.

**Cost.** So it is for a true race on a table that two different search paths both reach.

**Tests.** `TestTablesOfTwoSearchPathsKeepTheirOrder` and `TestTablesOfTwoSearchPathsStateNoRace`.
