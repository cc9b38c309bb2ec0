# A later backup deleted restored runs that had expired before it

**Found by** an independent test of the operator's tools.

**Symptom.** A restored and pinned run was deleted if two stores then started with a later backup, before which it had expired. So was, with one such store, a run that a race, a hold or a record in another group kept.

**Cause.** The later backup has the tombstone of the expiry. A store could not tell it from one that it had merely missed, so [the first fix](merged-backup-expires-pinned-run.md) looked for each reason to keep a run, and two stores outvoted the third.

**Fix.** A store that has caught up has all removals of its group. Any other tombstone on a disk that has had no contact with it since then precedes a restore. The store copies what that names to the next generation before it recognizes the disk, whatever keeps the run (`contacts.go`). An administrator's `rm` still applies to a run that no user has kept.

**Rejected.** The lineage shows a fork only at checkpoints, 30 s apart. A time in each tombstone would change the signed format, and depend on clocks. Withdrawing the tombstone would block the next expiry, which has the same bytes.

**Cost.** Two requests and one synced file whenever a store meets a new incarnation. Listings wait for the copy, and a full store recognizes the merged one only once it has room. The copied runs get a new retention period.
So do runs whose expiry one store has missed while an older backup was extracted into the directory of another. The rule starts once a store has caught up from two upgraded peers.

**Test.** `TestExpiryInALaterBackupDeletesNoRestoredRun` and `TestAdministratorsRemovalInALaterBackupStillApplies`. `TestStoreThatHasMissedAnExpiryAcceptsItFromABackup` is the opposite case.
