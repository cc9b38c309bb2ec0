# Replay started every script at once

- **Found by:** An independent test at scale.
- **Symptom:** 600 cron jobs that had run four at a time took 12 GB.
- **Cause:** Each script started at once, and waited at its first gate with a loaded interpreter.
- **Fix:** 64 start in their recorded order, another when one ends, and more when none can advance. Sessions that also wait for something outside them (the
  debugger, `--until`, `--source`, `--live`, workers) cannot tell that, and still start all.
- **Test:** `TestScriptsStartWhenTheyAreNeeded`. The 600 jobs now take 1.7 GB.
