# A rollout edited the crontabs of packages

- **Found by:** A review of the code.
- **Symptom:** An upgrade that changes such a file stops at a prompt, so unattended upgrades hold its package back.
- **Cause:** `--cron` selected all of `/etc/cron.d`.
- **Fix:** It names those files and leaves them alone, unless `--crontab` selects them. `/etc/crontab` still changes, since it starts the daily jobs.
- **Cost:** The jobs of packages are recorded only on request.
- **Test:** `TestRolloutLeavesTheCrontabOfAPackageAlone`.
