# An idle agent took two cores in an outage

**Found by** an independent test of the limits.

**Symptom.** After 12,000 starts without stores it took 1.7 to 2.5 of 4 cores, and after 16,000 refusals 6 cores and 515 MiB.

**Cause.** Each waiting run kept 20 kB and two goroutines, which exceeded the memory limit of the collector. Refusals had no bound.

**Fix.** [Waiting runs are parked](../parked-runs.md), and at most 1,024 refusals are read ahead.

**Test.** `TestStartsOfAnOutageWaitOnTheDisk` and `TestRefusalsOfAnOutageWaitOnTheDisk`.
