# A slow write without a reply got only a second

**Found by** an independent test with real programs.

**Symptom.** The read that had seen it was forwarded while it still ran.

**Cause.** Every unanswered request had that timeout.

**Fix.** A decoded write gets the time until the recorded replies of the requests that follow it.

**Test.** `interruptions_test.go` in `internal/replay/live`.
