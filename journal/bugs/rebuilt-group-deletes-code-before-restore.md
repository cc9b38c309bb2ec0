# A healthy group deleted the code of runs whose events were in a rebuilt group

**Found by** an independent test of the operator's tools.

**Symptom.** One of two groups was started empty, and got a complete backup 30 s later. Pinned, failed runs were then listed without a gap, but their replay failed for a missing blob.

**Cause.** The stores took a run without streams for one that was removed, and deleted its links, pins, marks and summaries in the other group. The name of a combination and a memory checkpoint went by absence too.

**Fix.** With several groups, these stay if the streams that a manifest or a link names have no tombstone. After a minute only the slow scan looks at such a run. With one group, links and streams share their disks, and nothing changes.

**Cost.** If the group is never restored, that data stays until `rm --force` of the run's name, which `ls` does not show and the stores therefore log. That of a passing run stays too: without its streams the stores know neither its age nor whether a lost failure kept it. So does a link whose stream an agent never saved.

**Test.** `TestRestoreAfterAnEmptyRebuildFindsAllOfEachRun` and `TestRemainsOfALostRunLeaveTheQueueAndCanBeRemoved`. Two other tests in `lost_group_test.go` check that removals still leave nothing. `TestCodeOfALostPassingRunExpires` is expected to fail.
