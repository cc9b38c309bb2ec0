# Open: `why-calls-exhausted-event-poll-killed`

**Found by** an independent test of the fix of `why-calls-exhausted-poll-killed`.

**Symptom.** A loop pauses with `threading.Event().wait`, handles `SIGHUP` in its last pause, keeps waiting, and runs out of attempts. `why` says `killed`. Before the fix of `why-calls-killed-poll-a-timeout` it said `timeout`.

**Cause, from reading.** `findLastPauseEnd` needs the record of a pause, which a futex wait lacks.

**Fix.** None was attempted. The earlier fix stays, since its bug concerned every poll that is terminated from outside.

**Test.** `TestKnownIssues/why-calls-exhausted-event-poll-killed` in `test/reproducers` is expected to fail.
