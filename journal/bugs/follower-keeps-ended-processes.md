# Open: a follower grows with each process of its run

**Found by** a review of the documented limits.

**Symptom.** The follower grew by 1.9 kB for each process. With 450,000 loop iterations it peaked at 3,654 MiB in one run and at 4,068 MiB in another.

**Cause.** The manifest, the pack's table and the index's metadata each have an entry for every process, and the follower writes all three whole for each recording.

**Attempts.** [Freeing the scan state](../one-index.md#memory) took the index from 1,945 to 930 bytes for each process. The rest needs formats in which the entries of ended processes are written once.

**Test.** `TestFollowerReleasesEndedProcesses`, expected to fail.
