# One slow read failed a whole backup

**Found by** reading the code, after `TestBackupUnderLoadIsConsistentAndHasAllThatWasSaved` had once hit a timeout of 10 s on an overloaded machine. That failure was not reproduced.

**Symptom.** `cluster backup` failed if one request took 10 s, although the store was answering the others.

**Cause.** Up to 64 reads are in flight, and only the transfer of a large message counted as progress.

**Fix.** A request that times out is repeated if the store has answered another meanwhile.

**Cost.** A store that freezes can fail the backup 10 s later than before.

**Test.** `TestBackupRepeatsASlowReadWhileTheStoreAnswersOthers`.
