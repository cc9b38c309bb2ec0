# New disks let the other side of a race expire

**Found by** independent tests of the stores and of the operator's tools.

**How it showed.** After two disks had been replaced, 64 unrelated runs were kept with a failure, and the one that raced with it expired.

**Cause.** A copied stream has the age of its copy. That was taken for a wrong clock of the host, so all runs seemed to overlap.

**Fix.** The offset comes from the oldest copy. Since all three may be new, each failure also ranks its neighbors by the hosts' clocks alone, as `ls` does, and keeps both selections.

**Cost.** After all three disks have been replaced, a failure may keep up to 64 unrelated runs as well.

**Test.** `TestCopiedRunsDisplaceNoNeighbor` and `TestOldestCopyGivesTheClockOffset` in `internal/recording/retention`.
