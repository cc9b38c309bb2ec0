# The caller of a nested script saw its death before the kill

- **Found by:** Independent test of replay.
- **Symptom:** The wait for a nested `record` had no `kill_signal` edge.
- **Cause:** The kill was filed under the nested script, and the wait looked only at its launcher.
- **Fix:** A wait, or a check of a PID, takes the launcher and each of its ended scripts through the same function.
- **Test:** `TestKillOfNestedScriptPrecedesTheWaitForItsLauncher`.
- **Cost:** None.
