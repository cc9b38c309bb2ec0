# A damaged spool file took the code of intact files with it

Found by the independent tests with faults and of the stores, the latter as `damaged-spool-hides-lost-code`. Two scripts used the same new code during an outage, and the first one's spool file was damaged.
The second had no gap, but `replay`, `export` and `verify` failed with "read blob: not found".

**Cause.** Only the first file that used a blob listed it, so recovery deleted the blob as unreferenced and sent the later segments unchecked.

**Fix.** Each spool file lists every blob that it names and that is not linked yet. Before a spooled segment is sent, its own header decides which blobs must be linked, also for a file of an earlier release.

**Test.** `TestCodeOutlivesTheSpoolFileThatUsedItFirst`.
