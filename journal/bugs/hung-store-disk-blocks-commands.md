# A follower on a hung disk blocked every command on its run

Found by the independent test of the stores, with `fsfreeze`. `replay` waited without limit, although two stores were healthy.

**Cause.** A reader waits while the follower saves progress records. A separate goroutine saved them through the healthy stores while the work was blocked in a write.

**Fix.** Each record starts a write and a sync on the follower's disk, and the next record waits for that. The reader then builds for itself: the same replay ended after 11.7 s.

**Test.** `TestReaderStopsWaitingForAFollowerWhoseDiskHangs`.
