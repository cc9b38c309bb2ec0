# `why` confirmed a timeout for a script that an unrecorded process had killed

**Found by** an independent test of the fixes.

**Symptom.** "job timed out", `confirmed`, 1 s into a wait of 60 s.

**Cause.** Each signal that ended a wait was a timeout, unless a call of another script had sent it.

**Fix.** The rule is reversed: a signal is a timeout only if it came from a timer or from a call of the script itself. Otherwise the wait "was interrupted", and the kind is `killed`, at best `consistent`. That includes a handled signal, and one that `timeout` only forwarded.

**Cost.** A time limit outside the recording, such as `timeout 60 reprise record`, leaves the same recording as a `kill`, and is now `killed` too. The text still describes the wait. A poll that a signal ended keeps the kind `timeout`, which was never `confirmed`.
Six existing cases expected a timeout without any sender. Five now expect `killed`, and that of `timeout(1)` got its `kill` call.

**Test.** `TestOnlyASignalOfTheScriptIsATimeout`.
