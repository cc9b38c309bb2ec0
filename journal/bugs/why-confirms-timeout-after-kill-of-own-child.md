# `why` confirmed a timeout after a script had killed an unrelated child

**Found by** an independent test of the fixes.

**Symptom.** An unrecorded process terminated a script just after that had sent `SIGTERM` to a child. The cause was a `confirmed` timeout.

**Cause.** `hasSender` counted each call of the script with that signal, whatever its target.

**Fix.** A `kill` of another process of the script does not count.

**Test.** `TestOnlyASignalOfTheScriptIsATimeout`.
