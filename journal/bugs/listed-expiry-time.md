# `ls` computed EXPIRES from other inputs than the stores

**Found by** a reading of the retention code, and an independent test of the core.

**How it showed.** A run whose host's clock had been ahead expired that much before the listed time. After all three disks had been replaced, some runs stayed beyond it with no reason shown.

**Cause.** `ls` asked the stores for a run's age only if its end time was implausible, and never applied clock offsets to neighbors.

**Fix.** It asks for the age of every run, and ranks neighbors both with and without the offsets, as the stores do. Two replies suffice only if they agree: an independent review found that the time otherwise varied after two disks were replaced.

**Cost.** Listing 3,000 runs took 0.4 to 0.9 s instead of 0.2 to 0.5 s, on four shared cores.

**Test.** `TestListedExpiryTimeDoesNotDependOnWhichStoresAnswerFirst`, `TestListedExpiryTimeIgnoresAHostClockThatWasAhead` and `TestRunThatOverlappedAFailureIsKeptAndReleasedWithIt` in `internal/recording/retention`.
