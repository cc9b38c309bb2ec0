# Open: `two-old-backups-revive-removed-run`, for expired runs

**Found by** a review of the documented limits.

**Symptom.** A deleted run returns if two stores are restored from a backup that has it, after the third has forgotten the removal. So it does if that backup joins a group that was rebuilt from empty disks.

**Cause.** Two old disks confirm each other and form a quorum, as they must when a whole group is restored. They may save new data, so the third store merges with them. In a rebuilt group no disk knows of the removal, and the backup may be the only copy.

**Fix for `rm`.** It saves a second tombstone that is never forgotten. The ordinary one stays, because only that may prune a quarantine: an old backup on one store is how an administrator recovers a run that was removed by mistake.

**Cost.** One more write for each `rm`, and a tombstone that each store keeps, lists at its start and reads once in each epoch. A store of an earlier release merges or forgets it.

**What remains.** Expired runs, whose tombstones would grow without bound, and removals by earlier releases. For those, both stores would have to quarantine only what they had before the restore. No object records that across a restart.

**Test.** `TestOldBackupsOnTwoStoresReviveNoRemovedRun`, `TestPermanentlyRemovedRunIsRestoredFromAQuarantine`. `TestOldBackupsOnTwoStoresReviveNothing` is expected to fail.
