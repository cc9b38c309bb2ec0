# Blocks of a large file filled the spool beyond their share

- **Found by:** one of five full CI runs, in `TestTransferThatExceedsSpoolAndRingReplays`.
- **Symptom:** with two stores down, blocks took 48 MiB of a spool of 64 MiB, so the agent would refuse new scripts. Their limit is 70%.
- **Cause:** the agent closes a source that was not sent for a second, and the shim sends it again with the next read. The read can arrive through the ring before the descriptor arrives through the socket. Its block then has no location, and such a block is always spooled.
- **Evidence:** with a pause in the transfer and 150 ms of delay for each descriptor, blocks took 46 MiB in 6 of 6 runs, and 40 MiB after the fix. The 48 MiB of the CI run were not reproduced.
- **Fix:** while the spool is nearly full, a block of a known but closed source waits for the descriptor. After one timeout that script waits no more.
- **Rejected:** giving the block the path of the closed source. Nothing would keep its bytes if the script then deleted the file.
- **Cost:** at most one such timeout for each script, during which its ring is not drained.
- **Test:** `TestBlockWaitsForTheDescriptorOfAResentSource`.
