# Open: `index-keeps-served-connections`

**Found by** a review of the documented limits.

**Symptom.** The scan of an undivided index keeps about 1 kB for each closed connection to a recorded server, whatever its memory budget.

**Cause.** The two ends are matched in memory after the scan. Only [clients of unrecorded servers](index-grows-with-connections.md) stay on disk.

**No fix was tried.** It needs an external join of the two ends.

**Test.** `TestClosedConnectionsToARecordedServerNeedNoMemory` in `internal/analysis/causal` is expected to fail.
