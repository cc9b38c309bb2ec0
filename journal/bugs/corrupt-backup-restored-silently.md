# A damaged or incomplete backup was restored without a lasting warning

- **Found by:** Independent test of the operator's tools.
- **Symptom:** With one inverted byte, `doctor` and `ls` showed nothing and no run replayed. An unverified backup, or one two directories down, gave no warning either, and a restart ended any warning.
- **Cause:** The manifest had only sizes, and the warning was only in memory.
- **Fix:** The manifest has checksums, and the warning is a file. Lost code is also [a gap](old-reader-hides-lost-scripts.md), which covers earlier backups.
- **Test:** `TestWarningOfADamagedOrUnverifiedBackupOutlastsARestart`.
- **Cost:** A backup is read once more when it is written, and once when a store starts with it.
