# A script that was removed as it ended stayed for good as `lost`

**Found by** `record` and `rm` in a loop on two groups.

**Cause.** `rm` deleted the link of a stream whose first segment was in transit. That looked like a lost group, so the start got the script `data_loss`, which had no tombstone and kept it.

**Fix.** That placeholder does not count among the scripts of a remainder.

**Test.** `TestRemainderWhoseLinkWasRemovedIsRemovedToo`.
