# A rollout overrode later edits of the shell

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Jobs kept their old shell after an edit of `SHELL`, and `--undo` made that permanent. It also left a line that had been saved with quotes.
- **Cause:** `REPRISE_SHELL` was a copy, and a copy that differed was taken for the administrator's line.
- **Fix:** The own `SHELL` line is renamed, so there is no copy. In a crontab of release 0.5.0, the own line wins over the copy.
- **Cost:** None.
- **Test:** `TestEditOfAShellAppliesAtOnceAndOutlastsARollout`, `TestCrontabOfTheFirstReleaseIsUndone`.
