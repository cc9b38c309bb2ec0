# A lost script kept all concurrent runs instead of 64

- **Found by:** Independent test of the changes to retention.
- **Symptom:** All of 150 unrelated passing runs stayed after another host was lost. No release has this bug.
- **Cause:** While the stores have room, a failure keeps every run that it matches, and [the minute after a lost script's last event](late-events-lose-race-neighbor.md) matches all runs.
- **Fix:** That minute keeps only the runs that rank first.
- **Cost:** In a busy fleet, the other side of a race in the unsaved calls may not be among them.
- **Test:** `TestLostScriptKeepsABoundedNumberOfUnrelatedRuns`.
