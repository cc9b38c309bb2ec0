# An added `echo` reordered the environment of bash's children

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` diverged if an `echo` was added before the first external command of a bash script.

**Cause.** After a builtin, bash moves `_` to the end of the environment. Replay compared the variables in order.

**Fix.** For an edited script the position of `_` is ignored. Its value and the order of the others still count.

**Cost.** The child sees the recorded position.

**Test.** `TestEditedShellScriptMayRedirectOnlyItsAddedOutput`.
