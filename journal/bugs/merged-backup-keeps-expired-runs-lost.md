# Expired runs stayed lost after the merge of a later backup

**Found by** an independent test of the operator's tools.

**Symptom.** One of two groups was restored, and one of its stores then got a later backup. 9 of 16 runs that had expired between the backups were `lost`, and never expired.

**Cause.** The merge copies the restored streams to their next generation. [Revived starts](restored-group-lists-expired-runs-as-lost.md) were recognized only by a tombstone of the listed generation.

**Fix.** A tombstone of an earlier generation counts too. An agent never writes a removed stream again, so a later generation is always a copy.

**Cost.** None.

**Test.** `TestRevivedRunExpiresAfterTheMergeOfALaterBackup`.
