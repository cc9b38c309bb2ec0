# A run that `ls` showed as kept with a newly marked one still expired

**Found by** a reading of the retention code.

**How it showed.** If a run was due when another was marked or failed, the next pass could delete it although it was that run's neighbor or was combined with it.

**Cause.** A pass indexed and maintained each run in one step, so it could decide an expiry before it had read the mark.

**Fix.** A pass indexes up to 4,096 changed runs before it maintains any. An expiry that has already begun is stopped only by a `pin`, `mark` or `seal` of that run itself.

**Test.** `TestMarkKeepsTheNeighborsThatAreDueInTheSamePass` in `internal/recording/retention`. `TestNothingIsDeletedAgainstAPromise` in `test/operations` checks all such promises on real processes, with random commands, restarts and erased disks.
