# Each step had a memory budget and a quota of its own

- **Found by:** an independent test of the client.
- **Symptom:** 24 `sudo` pipelines that need 41 MiB natively were killed under a limit of 128 MiB. A loop around `sudo` recorded 24 MiB with a `script_quota` of 4 MiB.
- **Cause:** both bounds were counted for each ring.
- **Fix:** a client names each limited control group above it by its inode. The agent divides a sixteenth of each limit among the rings under it, with the function that divides `host_ring_quota`, and allocates the rest itself.
  If the agent is under the same limit, its pages count too, so those rings get an eighth in all. A script and its steps share one account of `script_quota`.
- **Measured:** under a real control group of version 1 with 256 MiB and a paused agent, 12 steps or 12 scripts charged 201 MB to the group before, and at most 16 MiB after. Version 2 was not available.
- **Cost:** a ring whose share is below 8 MiB gets 8 MiB from the agent's memory, which now also happens under a large limit with many scripts.
- **Tests:** `TestRingsShareTheBudgetOfTheirMemoryLimit`, `TestStepsUseTheQuotaOfTheirScript`.

A second test found that 100 sleeping scripts under the agent's own limit of 512 MiB left no ring large enough for a read of 4 MiB, since the unused budget was divided among all.
A ring that is half full now gets half of it first, and pacing holds its script until the agent's next pass. Test: `TestRingThatFillsGetsTheUnusedBudget`.
