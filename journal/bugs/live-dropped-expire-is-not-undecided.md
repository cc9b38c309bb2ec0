# Open: `live-dropped-expire-is-not-undecided`

**Found by** an independent test of the fixes.

**Symptom.** A live replay says `reproduced` after an unanswered `EXPIRE` of a key that already had a time to live.

**Cause.** The digest of a key ignores the length of its time to live.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-dropped-expire-is-not-undecided` in `test/reproducers` is expected to fail.
