# A script behind `sudo WRAPPER` had no edge to its caller

- **Found by:** Independent test of replay.
- **Symptom:** It replayed before the exec of `sudo`, or after the wait for it.
- **Cause:** Only the PID and the parent of a script were recorded, and the launcher was a more distant ancestor.
- **Fix:** `record` stores up to 16 further ancestors, and the nearest one that runs an unrecorded program is the launcher.
- **Test:** `TestNestedScriptBehindWrappersLiesBetweenExecAndWait`, `TestAncestorsContinueTheParent`.
- **Cost:** Each start reads one file in `/proc` for each ancestor. Recordings of earlier releases lack the list.
