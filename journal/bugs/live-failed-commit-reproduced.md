# A live replay ignored a failed commit and failed Redis administration

**Found by** a review of what a live replay does not compare.

**Symptom.** The status was `reproduced` although a deferred constraint had rolled a statement back on the scratch database. So it was if `CONFIG SET` or `ACL SETUSER` failed, or `XADD 5-*` got another ID.

**Cause.** The reply to the `COMMIT` of a trial was not read. Those Redis commands counted as describing the server, or as random.

**Fix.** These replies are compared.

**Cost.** None measured.

**Test.** `TestFailedCommitOfATrialIsDivergence` and `TestRedisChangeWithAnotherResultIsDivergence` in `internal/replay/live`.
