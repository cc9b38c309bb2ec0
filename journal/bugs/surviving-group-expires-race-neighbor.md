# Open: a group that kept its disks expires the neighbors of failures in two empty groups

- **Found by:** an independent test of the fix of [restores in turn](restore-in-turn-expires-race-neighbor.md). Earlier builds have it too.
- **Symptom:** two of three groups ran empty and were then restored. 1 and 6 of 384 passing runs that a failure had kept were gone.
- **Cause:** a hold whose owner has no object counts as released. That fix postpones only the runs that are new to a store.
- **Attempts:** none beyond those of that fix.
- **Test:** `TestSurvivingGroupKeepsNeighborWhileTwoAreEmpty`, which is expected to fail.
