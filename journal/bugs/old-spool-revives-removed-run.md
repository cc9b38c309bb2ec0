# A spool that was over four weeks old revived a part of a removed run

**Found by** a review of the documented limits, and reproduced with real processes.

**Symptom.** A host was off while its run was removed and the removal was forgotten. Its spooled events then appeared as a run with gaps.

**Cause.** The stores answer as they would after a restore from a backup that precedes the run, and then the spool is the only copy. Tombstones that last for ever would grow with every expired run.

**Fix.** The agent holds a file back if its origin is absent, and either three weeks or three epochs have passed. The time is also taken from the stores, since a host that was off may have lost its own. Holding every file whose origin is absent was rejected: a group that was just rebuilt should get the spool without an operator. So was holding by age alone, which delays the tail of a run that still exists.

A running agent makes the same check when the stores reject its stream as lost.

**Not covered.** Rings that waited for weeks on a host that stayed up, a stream whose start a running agent still has in memory, and refusals, which have no saved origin.

**Test.** `TestSpoolThatIsOlderThanTheTombstonesAwaitsTheOperator`, `TestAgentThatWasDisconnectedForWeeksHoldsItsSpool`, `TestRecentSpoolIsSentToARebuiltGroup` and `TestOldSpoolLearnsThatARemovalMayBeForgotten`.
