# A mark kept the causes of only 16 scripts

- **Found by:** Independent test of the stores.
- **Symptom:** After `mark --failed` of a run with 17 scripts, the writer that the first had read expired.
- **Cause:** Only the 16 latest starts got a task.
- **Fix:** Each start that the run has at a mark gets one, and another if its summary changes.
- **Attempts:** The first version of the test passed without the fix: its run was large enough to be selected by peers.
- **Cost:** The mark of a name that cron reuses keeps a set for each of its starts.
- **Test:** `TestMarkHoldsTheWritersOfAllScripts`.
