# Open: `two-merged-backups-expire-pinned-run`

**Found by** an independent test of the operator's tools.

**Symptom.** A restored and pinned run is deleted if two stores then start with a later backup, before which it had expired.

**Cause.** The later backup has the tombstone of the expiry, and two stores outvote the third.

**Fix.** [The case of one store](merged-backup-expires-pinned-run.md) is fixed. This one was not attempted.

**Test.** `TestKnownIssues/two-merged-backups-expire-pinned-run` in `test/reproducers` is expected to fail.
