# `why` called a loop that pauses with `Event.wait` killed, although it ran out of attempts

**Found by** an independent test of the fix of `why-calls-exhausted-poll-killed`.

**Symptom.** A loop pauses with `threading.Event().wait`, handles `SIGHUP` in its last pause, keeps waiting, and runs out of attempts. `why` says `killed`. Before the fix of `why-calls-killed-poll-a-timeout` it said `timeout`.

**Cause.** `findLastPauseEnd` needed the record of a pause, which a futex wait lacks.

**Fix.** A futex wait that expired is a pause if the thread had such a wait before its last attempt. After an interrupted futex wait, only a wait on the same address counts.

**Failed attempt.** Counting every expired futex wait of such a thread called a loop a `timeout` whose `SIGTERM` handler waited for another event before it exited.

**Cost.** The fix holds [only for `SIGHUP`](stop-flag-signal-omitted.md).

**Test.** `TestFixedIssues/why-calls-exhausted-event-poll-killed` in `test/reproducers`, and `TestFutexWaitAfterASignalEndsAPollOnlyIfResumed` in `internal/debug/explain`.
