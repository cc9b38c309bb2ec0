# Open: `live-withholds-write-that-sismember-shows`

**Found by** an independent test of the fixes of live replay.

**Symptom.** A live replay withholds an unanswered `SADD` that took effect late, and diverges, if only `SISMEMBER` shows it.

**Cause.** Not traced. A `SISMEMBER` probably gives no evidence of the write, so that of an earlier read stands.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-withholds-write-that-sismember-shows` in `test/reproducers` is expected to fail.
