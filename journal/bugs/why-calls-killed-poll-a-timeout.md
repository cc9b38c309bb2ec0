# Open: `why-calls-killed-poll-a-timeout`

**Found by** an independent test of the fixes.

**Symptom.** If an unrecorded process terminates a polling loop, `why` gives the kind `timeout`, and not `killed`.

**Cause.** Probably, `findUnknownSignal` matches only a signal inside a wait, and not in the pause after an attempt. `TestSignalThatEndsAPollIsATimeout` expects that kind.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/why-calls-killed-poll-a-timeout` in `test/reproducers` is expected to fail.
