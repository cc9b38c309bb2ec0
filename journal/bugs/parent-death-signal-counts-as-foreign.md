# A signal at a parent's death counted as foreign

- **Found by:** an independent test of a fix. No release has it.
- **Symptom:** `why` said `killed`, not `timeout`, if a script's own kill reached a grandchild through `PR_SET_PDEATHSIG`.
- **Cause:** a kill of any other process of the script was ruled out as the origin.
- **Fix:** a kill of an ancestor is not.
- **Test:** `TestOnlyASignalOfTheScriptIsATimeout`.
