# Three tests of the stores exceeded their wait of 30 s on an overloaded machine

- **Found by:** three full CI runs beside other loads, at a load average of up to 210 on 32 cores.
- **Symptom:** `TestEveryFailedStartOfAReusedNameKeepsItsNeighbors` and `TestListingShowsThatARevivedRunExpires` waited in vain for restarted stores to catch up, and `TestBackupUnderLoadIsConsistentAndHasAllThatWasSaved` for its writers.
- **Cause:** unknown. Each test had already been far slower than usual, the first 56 s for steps that need under 3 s. A stalled machine is likely, but a rare hang is not ruled out.
- **Attempts to reproduce it:** the first test passed 120 of 120 runs, and the last 107 of 107 with twelve copies on four cores. Of over 3,000 catch-ups under the race detector on starved cores, none took 4 s. Of 9,800 restarts of a whole group beside a CI run, none took 1.5 s.
- **Change:** a timeout now logs the status of the stores, the kernel's pressure figures and all goroutines. The backup test reports the error of a writer, which it had discarded. No limit was changed.
- **A fourth timeout, with that log:** `TestUnreadableFailedRunDelaysExpiry` waited for three restarted stores that had not yet identified each other. The test process had about 150 stores and 13,173 goroutines, hundreds of them in the progress checks of pending calls or waiting for mutexes. The package took 640 s. So the process had overloaded itself; a hang of the product is still not ruled out.
- **Second change:** the retention package runs 8 tests at once instead of one for each core. No timeout, workload or assertion changed.
- **Third change:** the quorum package had the same load. With 32 tests at once it reached 126 stores and 7,627 goroutines, and with 8 it reaches 39 and 2,243. Its simulations have at most four workers, and run the same seeds. On a machine with fewer than 8 cores, both packages keep the default.
