# A killed script released its locks too early in a live replay

**Found by** an independent test with real programs.

**Symptom.** Another script got a lock that it had been refused.

**Cause.** The scratch connection closed after its last request.

**Fix.** The close of a session with locks is a step of its own. After a kill it is as late as the end of the process, or the first reply that shows one of its locks taken.

**Test.** `interruptions_test.go` in `internal/replay/live`.
