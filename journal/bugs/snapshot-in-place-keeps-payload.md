# A recent snapshot left the payloads of a removed run

**Found by** independent test of the fault fixes.

**How it showed.** A snapshot of a running store was extracted over its directory just after `rm`. The removed password stayed in a bundle.

**Cause.** The present lineage file named that of the snapshot as replaced, so it looked like the remainder of a crash, and the index was not rebuilt.

**Fix.** A replaced lineage file causes a rebuild of the index, which erases what has a tombstone. Its deletion is now synced, so that a crash rarely leaves one.

**Cost.** One more directory sync for each saved lineage, and a rebuild after a crash within that save.

**Test.** `TestSnapshotThatIsExtractedInPlaceLeavesNoRemovedBytes`.
