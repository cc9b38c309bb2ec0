# A removed run returned if its agent saved the end again

- **Found by:** reading the code, while examining a failure of the fault scenario `removal`.
- **Symptom:** the run was listed for ever, with its last events and a gap.
- **Cause:** `rm` saved a tombstone only for a script without an end. An agent that is killed between the save and the release of its ring sends those events in a new stream.
- **Tried and undone:** commit `d36e4f16` gave the latest 256 scripts of a run a tombstone too. An independent test of that fix showed that the stores then deleted runs that were restored after a mistaken `rm`: with one of two groups restored, a start without its registration looks like a remainder. That loss is worse.
- **Fix:** the tombstone of the run's objects also names its latest 4,096 scripts, under a prefix of their own. A group that knows those scripts as removed therefore knows their streams too. A restored stream is one of these, and is kept. A repeated end is in a new stream, and is removed.
- **Cost:** `rm` reads the manifest, and its tombstone has 16 more bytes for each script.
- **Test:** `TestRepeatedEndOfARemovedScriptIsRemoved`. `TestRestoredRunIsNotTakenForARepeatedEnd` is the opposite case.
- **The scenario's own failure** had another cause. It waited for the script's end with an `ls` that always failed for lack of a certificate. So `rm` could precede the end, and the racing `seal --runs` then combined the remainder, which is documented to keep it. The scenario now runs each such race twice. One waits until the end is saved, and then one `rm` must remove everything. The other does not wait, and removes the run again if its agent found the stream removed and a confirmed combination outlives the removal. A combination that failed had the same effect: see [failed-seal-keeps-removed-run](failed-seal-keeps-removed-run.md).
