# Open: `restore-deletes-combination-of-earlier-release`

- **Found by:** reading the code. A unit test that saves the tombstones of release 0.3.0 shows it.
- **Symptom:** a combination and one of its runs were removed. The restore of one group brings the combination back, and the stores delete it before the next group is restored.
- **Cause:** earlier releases saved the combination's tombstone only in its own group. Nothing then shows that it is restored, so it looks like one whose run has just been removed.
- **Not attempted:** postponing the deletion of every such combination by a day would keep the name of each after an ordinary `rm`. The bug ends when the old tombstones are forgotten, five weeks after the upgrade.
- **Failed attempt:** release 0.3.0 also removed the combination's summary from each run. A rule that told this tombstone from that of `rm` of the run by its length saved no name, since the tombstone of a record always has the maximum length.
- **No rule on tombstones suffices:** for a combination of one run, release 0.3.0 removed no summary. After the restore, the stores then have exactly what an ordinary `rm` of the run leaves.
- **Lead:** a store that starts with a `backup.json` could report that for a day, during which all combinations would wait. That would miss snapshots, and delay each ordinary removal on that day.
- **Test:** `TestCombinationThatAnEarlierReleaseRemovedWaitsForItsRuns` is expected to fail.
