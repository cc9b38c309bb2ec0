# Open: `failure-keeps-only-64-neighbors`

**Found by** a review of the documented limits.

**Symptom.** A failure keeps [at most 64](../../docs/recordings.md#the-other-side-of-a-race) related passing runs, so in a busy fleet the other side of its race can expire.

**Cause.** Retention ranks the overlapping runs by the resources that they shared with the failure, and keeps a fixed number. It does not know which of them the failure depended on.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/failure-keeps-only-64-neighbors` in `test/reproducers` is expected to fail.
