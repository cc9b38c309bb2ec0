# The retention simulation failed with seed 1200431

Found by the simulation, and explained by the audit of the tests. The maintainers found no available store for minutes, and the remainder of a removed script outlived its tombstone.

**Cause.** A defect of the test. With a wrong tombstone on one store, each listing of the checker waited 1 s for a second one, on the scheduler's goroutine. Virtual time passed and no message was delivered,
so the maintainers' probes of 1 s always expired.

**Fix.** Only the checker's wait is now 1 ms. It sees the same states, since no store can change while nothing is delivered. The seed failed 6 of 12 runs before, and none of 12 afterwards.

**Test.** `TestRetentionSimulationWithSeedsThatHaveFailed` runs it with the seeds of earlier faults.
