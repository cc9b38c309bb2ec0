# A renamed key never expired in a live replay

**Found by** an independent test with real programs.

**Symptom.** A `GET` after the deadline diverged.

**Cause.** The destination of `RENAME` was not among the keys that may expire.

**Fix.** It is.

**Test.** `interruptions_test.go` in `internal/replay/live`.
