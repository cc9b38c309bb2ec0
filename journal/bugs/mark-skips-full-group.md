# A mark was not saved in a full group

**Found by** an independent test of the operator's tools.

**Symptom.** Runs were marked while one of two groups was full. After the other was restored from an earlier backup, they expired.

**Cause.** A full store accepts a pin, but a mark is a record, which it refused. The copy to other groups ignored that refusal, and skipped the run's own group although the mark had avoided it.

**Fix.** A mark may use the same reserve as a pin, and is copied to every group.

**Cost.** Marks can exceed `store.disk_quota`, as pins can.

**Test.** `TestFullGroupSavesAMark`.
