# An added `echo >&2` diverged in a command substitution

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` diverged at an added `echo >&2` while standard output was captured or redirected, as in `$(...)`.

**Cause.** The shell saves and replaces descriptor 1. It is not a stream of the script there, so replay required those calls to be in the recording.

**Fix.** They are emulated while the recording stands still. Until descriptor 1 is restored and its duplicate is closed, any required call and any use of that duplicate is a divergence.

**Cost.** None.

**Test.** `TestEditedShellScriptMayRedirectOnlyItsAddedOutput` and `TestEditThatUsesSavedPipeDiverges`.
