# Open: `failure-keeps-only-64-neighbors`, on stores that are half full

- **Found by:** A review of the documented limits.
- **Symptom:** A failure kept [at most 64](../../docs/recordings.md#the-other-side-of-a-race) related passing runs, so in a busy fleet the other side of its race could expire.
- **Cause:** Retention does not know on which run a failure depended. The bound protects the disks, but applied also when they were empty.
- **Fix:** All related runs stay until two stores are half full. The slow scan then releases those beyond the bound until there is room again. Watching the failure instead would queue thousands of runs at each start of a reused name.
- **Cost:** A fleet whose scripts all share a database can fill half of its disks with them. `ls` shows their earliest expiry, which may be past. A store's status has one more field.
- **What remains:** The bound on half-full stores. Without it, [nothing would expire](../related-runs.md) in such a fleet, and the next failure would go unrecorded. Keeping only the causes needs the decoded requests of about 6,000 runs for each failure, on two stores, and an undecoded protocol would still relate them all. That was not built.
- **Test:** `TestFailureKeepsAllRelatedRunsUntilTwoStoresAreHalfFull`. `TestHalfFullStoresKeepAllRelatedRuns` is expected to fail.
