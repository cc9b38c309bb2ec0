# Open: `live-unanswered-write-follows-move`

**Found by** an independent test of the fixes.

**Symptom.** A live replay diverges if a script sends `MOVE` for a key after an unanswered write of it.

**Cause.** The write is forwarded after the `MOVE`. The reason was traced only in part.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-unanswered-write-follows-move` in `test/reproducers` is expected to fail.
