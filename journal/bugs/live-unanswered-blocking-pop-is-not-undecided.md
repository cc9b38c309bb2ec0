# Open: `live-unanswered-blocking-pop-is-not-undecided`

**Found by** an independent test of the fixes.

**Symptom.** A live replay says `reproduced` after an unanswered `BLPOP`, although the scratch list may keep a job that the real one lost.

**Cause.** The search for outcomes does not take a blocking pop for an unanswered write.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-unanswered-blocking-pop-is-not-undecided` in `test/reproducers` is expected to fail.
