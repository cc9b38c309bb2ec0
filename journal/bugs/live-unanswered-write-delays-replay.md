# An HTTP write that is never answered delayed a live replay by minutes

**Found by** an independent test, as a regression of an unreleased fix.

**Symptom.** A replay took 126 s instead of 2 s.

**Cause.** An unanswered write got all the time until the recorded replies of the requests that follow it, also from a server that never answers it.

**Fix.** If only reads and retries follow it, the reads are polled once a second, and the wait ends when they match. A write that another write follows, and one in HTTP/2, still gets the whole time, since that request cannot be repeated.

**Failed attempts.** At first any matching read ended the wait, so a slow write could overwrite a later one. An independent check found that. Some read must now differ before the write is sent.

**Cost.** The scratch service receives those reads more than once.

**Test.** `TestUnansweredWriteIsAwaitedUntilAReadShowsIt` in `internal/replay/live`.
