# After a rollout, Ansible added a cron job a second time

- **Found by:** An independent test of the operator's tools.
- **Symptom:** The job ran twice from the next run of an unchanged playbook on.
- **Cause:** The `SHELL` line stood between Ansible's comment and the job, and Ansible replaces the line after its comment.
- **Fix:** The line goes to the start of the file, after the header of `crontab`.
- **Cost:** None.
- **Test:** `TestRolloutSeparatesNoCommentFromItsLine`.
