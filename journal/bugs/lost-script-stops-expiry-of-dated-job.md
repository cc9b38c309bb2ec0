# A lost script stopped the expiry of an unrelated job with dated script names

- **Found by:** Independent test of the changes to retention.
- **Symptom:** One start of `--run backup --name backup-DATE` was active when another host was lost. All later starts stayed too. No release has this bug.
- **Cause:** Dated names are no repetitions while a failure keeps a start, and [the minute after a lost script's last event](late-events-lose-race-neighbor.md) counted as one.
- **Fix:** That minute ignores a run that repeats only dated names, once they span more than the retention period. In any other run it keeps the overlapping starts, and later ones expire as without it.
- **Cost:** [The overlapping start of such a run expires](lost-script-expires-dated-neighbor.md), as in earlier releases.
- **Test:** `TestLostScriptDoesNotStopTheExpiryOfADatedJob`.
