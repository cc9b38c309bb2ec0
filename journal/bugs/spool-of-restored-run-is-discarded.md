# An agent discarded the spool of a run that had been restored

**Found by** an independent test of the operator's tools, whose case needed the permanent tombstones that have been [undone](two-old-backups-revive-removed-run.md). Unit tests show two other cases.

**Symptom.** A host returned with the end of a run in its spool. The run had been removed, restored and pinned. The agent deleted the only copy of that end.

**Cause.** The first tombstone of the stream's generation 0 decided that it was removed. After a merge the stream is in a later generation, and after the restore of one group the other still has the tombstone.

**Fix.** The agent asks each group, and each generation up to the first without a tombstone. A stream that exists is present.

**Cost.** One more request for each tombstone. The spool of a removed run is discarded only once every group answers.

**Test.** `TestStreamIsPresentAfterItsCopyPastATombstone`, `TestRestoredStreamIsPresentDespiteTheTombstoneOfAnotherGroup`.
