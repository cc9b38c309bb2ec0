# Open: `live-invented-stream-id-is-not-undecided`

**Found by** an independent test of the fixes.

**Symptom.** A live replay says `reproduced` after an unanswered `XADD *`, whose entry gets an invented ID.

**Cause.** The search selects the ID `0-1`, and takes that for a decided outcome.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-invented-stream-id-is-not-undecided` in `test/reproducers` is expected to fail.
