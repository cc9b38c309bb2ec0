# Scripts behind a wrapper lacked the order of signals and of their sequence

- **Found by:** A tester.
- **Symptom:** A trap behind `sudo` ran before the kill of `sudo`, and the second script of `sudo sh -c "A; B"` before the first.
- **Cause:** The kill names an unrecorded process, and an unrecorded shell made the wait.
- **Fix:** A kill of an unrecorded ancestor counts for the script. A script is guessed to follow the last one of its launcher that had ended.
- **Test:** `TestForwardedSignalFollowsTheKillOfTheWrapper`, `TestScriptsOfOneLauncherKeepTheirSequence`.
- **Cost:** None measured. A script whose wrapper has exited before it starts has no known launcher, and stays unordered.
