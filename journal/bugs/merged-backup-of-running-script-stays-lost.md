# Open: `merged-backup-of-running-script-stays-lost`

- **Found by:** an independent test of [a fix](merged-backup-keeps-expired-runs-lost.md). It is a regression: release 0.3.0 deletes such runs.
- **Symptom:** a backup is taken while scripts run, which then pass and expire. One of two groups is restored from it, and a later backup is merged. 3 to 6 of 12 runs stay `lost` until `rm`.
- **Cause, from reading:** the restored stream is shorter than its tombstone says, so `findRevivedStreams` takes the expiry for a removal.
- **Failed attempt:** counting every tombstone deleted events of failed runs.
- **Not tried:** probing with the maximum length, which only the tombstone of `rm` covers.
- **Test:** `TestKnownIssues/merged-backup-of-running-script-stays-lost` is expected to fail.
