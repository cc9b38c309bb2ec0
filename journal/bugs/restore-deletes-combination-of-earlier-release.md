# Open: `restore-deletes-combination-of-earlier-release`

- **Found by:** reading the code. A unit test that saves the tombstones of release 0.3.0 shows it.
- **Symptom:** a combination and one of its runs were removed. The restore of one group brings the combination back, and the stores delete it before the next group is restored.
- **Cause:** earlier releases saved the combination's tombstone only in its own group. Nothing then shows that it is restored, so it looks like one whose run has just been removed.
- **Not attempted:** postponing the deletion of every such combination by a day would keep the name of each after an ordinary `rm`. The bug ends when the old tombstones are forgotten, five weeks after the upgrade.
- **Lead:** release 0.3.0 also removed the combination's summary from each run, with its real length, whereas `rm` of a run names the maximum length. An expiry or a garbage collection leaves the same tombstone as the former, so a rule on it alone would delay ordinary removals too.
- **Test:** `TestCombinationThatAnEarlierReleaseRemovedWaitsForItsRuns` is expected to fail.
