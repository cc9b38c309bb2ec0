# Open: `lost-script-expires-dated-neighbor`

- **Found by:** The fix of [a job that no longer expired](lost-script-stops-expiry-of-dated-job.md).
- **Symptom:** The unsaved calls of a lost script race with a start of a job whose script names differ only in their dates. That start expires if the calls arrive after more than the retention period.
- **Cause:** `mayExpire` and `scheduleRun` keep such a run as a whole while any failure selects it, so a lost tail must not select it.
- **Attempts:** Selecting it made the job grow without bound, even with an exception in `selectExpired`.
- **Lead:** Schedule such a run in each step, as one with a repeated name.
- **Partial fix:** Expiry now [waits for a silent host](../causal-selection.md#silent-hosts), for nine retention periods and while the stores are under 80% full (`TestRunsStayUntilASilentHostHasDeliveredItsFailure`). The bug remains beyond that.
- **Test:** `TestNeighborWithDatedNamesIsKeptForALostScript` is expected to fail.
