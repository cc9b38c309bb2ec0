# Open: a follower grows with each process of its run

**Found by** a review of the documented limits.

**Symptom.** The follower grew by 1.9 kB for each process. With 450,000 loop iterations it peaked at 3,654 MiB in one run and at 4,068 MiB in another.

**Cause.** It keeps the state of processes that have ended.

**Attempts.** None was attempted.

**Test.** `TestFollowerReleasesEndedProcesses`, expected to fail.
