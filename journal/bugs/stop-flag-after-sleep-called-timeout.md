# Open: `stop-flag-after-sleep-called-timeout`

**Found by** an independent test of [an earlier fix](why-calls-exhausted-event-poll-killed.md).

**Symptom.** If a signal handler only sets a flag that ends a poll after its `time.sleep`, `why` reports a `timeout` and omits the signal. For `SIGHUP` that also holds after `Event.wait`.

**Cause.** `findPoll` disregards a signal that a complete pause follows. A loop that ran out of attempts makes the same calls.

**Fix.** Only [futex waits](stop-flag-signal-omitted.md) were corrected. Mentioning any signal that no attempt follows would suit both loops, and was not attempted.

**Test.** `TestStopFlagEndsAPollAfterItsSleep` in `internal/debug/explain` is expected to fail.
