# A power loss just after a restore emptied the group

**Found by** an independent test of the operator's tools.

**Symptom.** A backup was copied into three data directories. Its runs were pinned and verified, and were gone after a power loss some seconds later.

**Cause.** The header of an object and the index say how much is synced. A copy has the same bytes, but `cp` syncs nothing.

**Fix.** A starting store syncs every file and directory before it deletes the backup's manifest. It does so at each start, since a copy of a stopped store has no mark.

**Cost.** One `fsync` for each file at a start, 32 at a time.

**Test.** `TestStoreSyncsARestoredDirectoryBeforeItServes`.
