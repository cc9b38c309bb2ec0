# A downgrade of the package stopped all cron jobs

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After a return to 0.4.0, every crontab named a shell that was gone.
- **Cause:** The package undid a rollout only on removal, and dpkg calls a downgrade an upgrade.
- **Fix:** It also does so before a release that lacks the shell. A host that still has the package of 0.5.0 needs `rollout --undo` first.
- **Cost:** None.
- **Test:** `TestPackageUndoesARolloutOnlyIfItsShellGoes`.
