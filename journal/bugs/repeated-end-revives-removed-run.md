# Open: a removed run returns if its agent saves the end again

- **Found by:** reading the code, while examining a failure of the fault scenario `removal`.
- **Symptom:** the run was listed for ever, with its last events and a gap.
- **Cause:** `rm` saved a tombstone only for a script without an end. An agent that is killed between the save and the release of its ring sends those events in a new stream.
- **Tried and undone:** commit `d36e4f16` gave the latest 256 scripts of a run a tombstone too. An independent test of that fix showed that the stores then deleted runs that were restored after a mistaken `rm`: with one of two groups restored, a start without its registration looks like a remainder. That loss is worse.
- **Test:** `TestRepeatedEndOfARemovedScriptIsRemoved`.
- **The scenario's own failure** had another cause. It waited for the script's end with an `ls` that always failed for lack of a certificate. So `rm` could precede the end, and the racing `seal --runs` then combined the remainder, which is documented to keep it. The scenario now removes a run again if its agent found the stream removed and a confirmed combination outlives the removal. A combination that failed had the same effect: see [failed-seal-keeps-removed-run](failed-seal-keeps-removed-run.md).

A second fix, `92aaf4f5`, was undone as a precaution. With it, the fault scenario `removal` once left a removed run in `ls`: the agent had continued in a new
stream, whose file had 179 bytes. That fix had changed the removal of remainders, but is not proven to be the cause.
Another suspect is older: `SelectRemainders` keeps an unsealed start that names no script.
