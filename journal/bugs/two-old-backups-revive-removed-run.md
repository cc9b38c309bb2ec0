# Open: `two-old-backups-revive-removed-run`

**Found by** a review of the documented limits.

**Symptom.** A removed run returns if two stores are restored from a backup that has it, after the third has forgotten the removal. So it does if that backup joins a group that was rebuilt from empty disks.

**Cause.** Two old disks confirm each other and form a quorum, as they must when a whole group is restored. They may save new data, so the third store merges with them. In a rebuilt group no disk knows of the removal, and the backup may be the only copy.

**Failed attempt.** Commit 50e43f9f made `rm` save a second tombstone that is never forgotten. That fixed the main case, but a test of the fix found four regressions, and the simulations of retention failed, so it was undone.
The old spool of a paused agent revived the run with its output, a restore from two quarantines left a false gap, `verify` passed for a half-restored run, and an extracted backup quarantined nothing. Each of those paths takes an absent tombstone for a forgotten one.

**Not attempted.** Both stores would have to quarantine only what they had before the restore, and keep what they have confirmed since. No object records that across a restart, and a mistake would hide confirmed data.

**Test.** `TestOldBackupsOnTwoStoresReviveNothing` is expected to fail.
