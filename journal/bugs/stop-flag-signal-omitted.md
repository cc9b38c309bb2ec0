# `why` called an endless poll that `SIGTERM` stopped a timeout

**Found by** an independent test of [an earlier fix](why-calls-exhausted-event-poll-killed.md).

**Symptom.** A handler of `SIGTERM` set a flag that ended a poll after its `Event.wait`. `why` reported a `timeout` and omitted the signal.

**Cause.** A resumed futex wait that expired counted as proof that no signal ended the loop.

**Fix.** It counts only for `SIGHUP`, which commonly requests a reload.

**Cost.** The calls do not tell a stop flag from a loop that ran out of attempts. So a loop that ignores `SIGTERM` in its last `Event.wait` is `killed`, and a stop flag that `SIGHUP` sets is [still a `timeout`](stop-flag-after-sleep-called-timeout.md).

**Test.** `TestFutexWaitAfterASignalEndsAPollOnlyIfResumed/stop_flag` in `internal/debug/explain`.
