# A recent backup extracted in place left removed bytes in the bundles

Found by the test of the store fixes. The removed run was not listed, but its password stayed on the disk.

**Cause.** The extraction filled the erased ranges again, and the newer index no longer knew them.

**Fix.** After an extraction the store rebuilds its index from the bundles, and its tombstones then erase those objects again.

**Test.** `TestRecentBackupThatIsExtractedInPlaceLeavesNoRemovedBytes`.
