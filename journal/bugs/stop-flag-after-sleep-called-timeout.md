# Open: `stop-flag-after-sleep-called-timeout`

**Found by** an independent test of [an earlier fix](why-calls-exhausted-event-poll-killed.md).

**Symptom.** If a signal handler only sets a flag that ends a poll after its `time.sleep`, `why` reports a `timeout` and not `killed`. For `SIGHUP` that also holds after `Event.wait`.

**Cause.** `findPoll` disregards a signal that a complete pause follows. A loop that ran out of attempts makes the same calls.

**Fix.** Only [futex waits](stop-flag-signal-omitted.md) were corrected. The text now also states a signal from an unrecorded sender that no attempt follows, which is true of both loops.

**Test.** `TestStopFlagEndsAPollAfterItsSleep` in `internal/debug/explain` is expected to fail.
