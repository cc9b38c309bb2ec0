# Fixed: `long-run-is-not-divided`

**Found by** a review of the documented limits.

**Symptom.** One stale read, or one idle connection to a shared, undecoded peer, makes the follower discard its periods. The run is then indexed as a whole, by each command until the run ends.

**Cause.** A finished period cannot change. A stale read changes the grades of earlier edges, and the last request of an idle connection has an edge that ends in an earlier period. Other conditions, such as a million operations that each period needs, have the same effect and are not in the test.

**Fix.** [One index](../one-index.md), whose earlier periods can be amended.

**Test.** `TestIdleConnectionOrStaleReadKeepsARunDivided` in `internal/analysis/causal`.
