# Complete runs had a `data_loss` gap after one of two groups became full

**Found by** an independent test of the failover from a full group, which exposed it.

**Symptom.** Up to 5 of 12 passing runs of 10 MB were `lost`, and their state alternated between commands.

**Cause.** The abandoned stream had a tail on the one store with room. A follower scanned that tail and failed to repair it. Its next listing, from the other two stores, needed no repair, so it sealed a manifest with the tail. Each later listing of those two was shorter than the recording.

**Fix.** After a failed repair, the follower scans each stream again of which the next listing has less.

**Not covered.** While the group is full, a listing with the third store still finds such a run unsealed.

**Test.** `TestFollowerForgetsSegmentsThatItCouldNotRepair`.
