# A refused PostgreSQL login always diverged

**Found by** an independent test with real programs.

**Symptom.** The expected and the actual error were equal.

**Cause.** A reply that began with an authentication message had to end in a ready session.

**Fix.** One with a fatal error is compared. A login that failed after a password is not forwarded, and the replay opens its own session like an accepted one.

**Test.** `interruptions_test.go` in `internal/replay/live`.
