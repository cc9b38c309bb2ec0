# Open: `backup-of-running-store-omits-recent-runs`

**Found by** an independent test of the operator's tools.

**Symptom.** A file-by-file copy of a running store can lack runs that were saved in the 11 minutes before it. A store that starts with it warns until an operator deletes `copy.warning`.

**Cause, and why no fix is known.** See [backup-of-running-store-omits-old-runs](backup-of-running-store-omits-old-runs.md). `cluster backup` and file system snapshots are complete.

**Test.** `TestBackupOfRunningStoresHasRecentObjects` is expected to fail.
