# Runs that a failure had kept expired between the restores of three groups

- **Found by:** an independent test of the operator's tools.
- **Symptom:** three groups run empty, and are restored one after the other from a backup that is older than the retention. Up to 7 of 408 passing runs that a failure had kept expired after the first restore.
- **Cause:** the restored runs are due at once. The groups that are still empty can have the failed run and its witness, so that a hold seems to have no owner. They can also have the hold itself.
- **Fix:** with three groups or more, a store postpones the expiry of a run whose first start is new to it, if the run has a hold or lacks a witness. `MinExpiryTime` is a day or one retention period later, whichever is less. The stores save no new witness for an old passing run meanwhile.
- **Failed attempts:** without the last rule, one store saved a witness before the others had seen the run, and they expired it. Keeping a hold until its owner has a tombstone was rejected: an expiry leaves none that the name alone finds. So was postponing all runs, which would stop expiry for a day after each rebuild of the index.
- **Cost:** with three groups or more, such runs can also expire up to a day later after a rebuild of the index.
- **Limit:** a run without a hold, which only the spare space had kept, can still expire. That was seen once, with two groups: 11 of 546 runs expired, and the three that were examined had no hold. So can one whose streams and witness return before its hold, which needs a failover of its registration.
- **Tests:** `TestNeighborStaysWhileTwoGroupsAreEmpty`, `TestRestoredRunsWaitForTheOtherGroups`, `TestEarlierStartsOfAKnownRunPostponeItsExpiry`.
