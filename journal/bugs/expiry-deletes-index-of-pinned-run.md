# The expiry of one start deleted the index and checkpoints of others

**Found by** independent test under faults.

**How it showed.** A pinned recording failed to replay after a later start of its name had expired.

**Cause.** An expiry removed all derived objects of the run, but kept the records that announce the windows. It also removed the checkpoints of the starts that stayed.

**Fix.** The announcements go with the windows, so the recording is published again. A checkpoint belongs to its script's stream, and stays with it.

**Test.** `TestExpiryOfALaterStartLeavesNoAnnouncementWithoutItsWindows` and `TestExpiryOfOneStartLeavesTheCheckpointsOfAnother` in `internal/recording/retention`.
