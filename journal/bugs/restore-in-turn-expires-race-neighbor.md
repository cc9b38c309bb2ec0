# Open: `restore-in-turn-expires-race-neighbor`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** three groups run empty, and are restored one after the other from a backup that is older than the retention. Passing runs that a failure had kept expire after the first restore. Restoring all groups together avoids it.
- **Cause:** `isHoldActive` takes an owner without any object for a removed one. The failed run and its witness can both be in groups that are still empty.
- **Variant, seen once:** with two groups, 11 of 546 runs expired. The three that were examined had no hold, and had been kept only because the stores were less than half full.
- **Lead:** keep a hold until its owner has a tombstone. This was not tried. A hold names none of the owner's streams, and not every removal leaves a tombstone that the name alone finds, so the neighbors of such a run would never expire.
- **Test:** `TestNeighborStaysWhileTwoGroupsAreEmpty` is expected to fail.
