# Two later backups emptied an unused disk of an earlier release

**Found by** reading the code, in an independent test of the administrator's commands.

**Symptom.** A group was restored from old backups, and saved a run under an earlier release. It was then off for two weeks, and two stores got backups that were two epochs later. The third store emptied its disk, which had the only copy of that run.

**Cause.** That release saved no lineage, so its disk cannot be told from an old backup with a removed run.

**Fix.** The store [quarantines](../quarantine.md) the run in both cases.

**Test.** `TestOnlyCopyOnADiskWithoutLineageCanBeRestored` and `TestPowerLossDuringAQuarantineOrItsRestoreLosesNothing`.
