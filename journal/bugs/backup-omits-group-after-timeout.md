# An incomplete backup exited with status 0

- **Found by:** Independent test of the operator's tools.
- **Symptom:** With a stale file and a first group that answered late, the backup lacked the second group. It also omitted quarantined runs in silence.
- **Cause:** The command ignored the error of `RefreshGroups`, as `cluster quarantine` did.
- **Fix:** Both report it. The backup still copies what it can, and fails if the groups are not confirmed, a copy is not verified or a quarantined run is pinned.
- **Test:** `TestBackupFailsUnlessTheStoresConfirmTheListOfGroups`, `TestQuarantinedRunsAreReportedRestoredAndDiscarded`.
- **Cost:** A backup with two stores of a group down now exits with 4, unless it has `--store`.
