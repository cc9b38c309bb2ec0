# Open: a gap hides a change of the session

**Found by** a review of the documented limits.

**No fix is possible.** One script writes `k` in database 2. Another, whose connection was in database 0 before a gap, then reads that value. Two histories give this recording:

1. The gap hides `SELECT 2`, and the read saw the write.
2. The gap hides `SET k v`, and the two are unrelated.

**Rejected.** Treating every connection as opaque after a gap would take the keys from all runs that have one. That is done only if the client has changed its database before, or the gap covers the start of the connection. The gap itself is marked.

**Test.** `TestSessionChangeInAGapIsFollowed` in `internal/analysis/causal` is expected to fail.
