# Open: `two-old-backups-revive-removed-run`

**Found by** a review of the documented limits.

**Symptom.** A removed run returns if two stores are restored from a backup that has it, after the third has forgotten the removal. So it does if that backup joins a group that was rebuilt from empty disks.

**Cause.** Two old disks confirm each other and form a quorum, as they must when a whole group is restored. They may save new data, so the third store merges with them. In a rebuilt group no disk knows of the removal, and the backup may be the only copy.

**Not attempted.** Both stores would have to quarantine only what they had before the restore, and keep what they have confirmed since. No object records that across a restart, and a mistake would hide confirmed data.

**Test.** `TestOldBackupsOnTwoStoresReviveNothing` is expected to fail.
