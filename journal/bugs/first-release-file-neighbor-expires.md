# A run of release 0.1.0 that shared only a file with a failure expired

**Found by** an independent test of the upgrade, as a suspicion, and reproduced with real processes. Runs of `bf99529` were kept.

**Symptom.** After the upgrade, `ls` showed an expiry time for a run that had written the file which an overlapping failed run read, and the run expired.

**Cause.** Retention takes files and bound addresses from the segment headers, where an agent of release 0.1.0 listed none.

**Fix.** For a script without a `processor` in its registration, the stores and `ls` decode the events. No manifest changes. A summary of version 4 says whether that is needed, and an earlier one is computed again from its manifest.

The test suite then showed a related fault: if the later starts of a reused name expire, the summary of the remaining ones can outlive its manifest, and each maintenance pass failed on it. It is now computed from the segments.

**Rejected fix.** Counting every such run as having used all files would keep up to 64 unrelated runs for each old failure. Only runs with more than 16 MiB of such streams are treated so.

**Cost.** Each store reads those streams once, when it builds its index. `ls` reads them for a failure and a passing run that overlapped.

**Test.** `TestFileNeighborIsKeptWhicheverReleaseRecordedIt`, `TestLegacyRepetitionThatSharedAFileIsKept` and `TestSummaryThatOutlivesItsManifestIsCompleted`.
