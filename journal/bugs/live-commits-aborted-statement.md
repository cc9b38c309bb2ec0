# A live replay committed a canceled statement

**Found by** an independent test with real programs.

**Symptom.** After a cancel request or an idle timeout, the scratch row had a value that the real one never had, and the replay diverged.

**Cause.** The statement was forwarded as recorded.

**Fix.** Error 57014 is imposed if a recorded cancel request overlaps it. A request that met an idle timeout is decoded as failed and is not forwarded.

**Test.** `interruptions_test.go` in `internal/replay/live`.
