# Open: a spool that is over four weeks old revives a part of a removed run

**Found by** a review of the documented limits, and reproduced with real processes.

**Symptom.** A host was off while its run was removed and the removal was forgotten. Its spooled events then appeared as a run with gaps.

**Why no fix is possible.** The stores answer as they would after a restore from a backup that precedes the run, and then the spool is the only copy. Tombstones that last for ever would grow with every expired run.

**Test.** `TestOldSpoolLearnsOfAForgottenRemoval` is expected to fail.
