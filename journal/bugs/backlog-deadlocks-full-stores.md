# Full stores waited for the space that their own backlog kept

- **Found by:** Independent test of the stores.
- **Symptom:** After an outage a backlog filled the stores. No run expired and no host saved anything for 120 s, when the test ended.
- **Cause:** A script whose events the full stores refused counted as lost, and kept the passing runs whose space it needed.
- **Fix:** Once all groups refuse saves and early expiry has no step left, [such scripts release what they keep](../causal-selection.md#full-stores), in three steps.
- **Cost:** If such a script has failed, its causes may expire before its end can be saved. [Stores that hold only unfinished runs](unfinished-runs-keep-stores-full.md) stay full.
- **Test:** `TestFullStoresExpireTheRunsThatOnlyALostTailKeeps`, `TestScriptThatWaitsForSpaceReleasesItsRunsAndALostOneDoesNot`.
