# A stop during a checkpoint reset the age of recent data

**Found by** an intermittent failure of `TestCopiedRunsDisplaceNoNeighbor` under the race detector.

**How it showed.** The run that had been saved last did not expire. A delay at the end of each checkpoint repeated that in one of three runs.

**Cause.** A store took a checkpoint that had begun before the stop for its last. Later appends stayed in the journal, and the next start gave their files a new modification time.

**Fix.** The last checkpoint begins after the stop.

**Test.** `TestStopDuringACheckpointLeavesNothingInTheJournal`.
