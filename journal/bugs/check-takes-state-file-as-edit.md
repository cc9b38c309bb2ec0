# check took the scripts' state for an edit

- **Found by:** an independent test of the commands for on-call engineers.
- **Symptom:** `check RUN --source .` said `fixed` for an added comment. The checkout's state file said that the work was done. A marker that the recorded run had left on the machine had the same effect on an edit that tests it.
- **Cause:** every file that differed from the recording was an edit, and nothing required the edited scripts to do any work.
- **Fix:** a file that the recorded scripts changed is no edit, unless it is named by itself. One that they created or appended to is undone in the sandbox. The edited scripts must reach the racing writes; see [the decision](../check-evidence.md).
- **Cost:** an edit of a data file is `inconclusive` if it removes a racing write.
- **Tests:** `TestStateOfTheScriptsIsNoEdit`, `TestFilesThatTheRecordedRunLeftDoNotPassAnEdit`.
