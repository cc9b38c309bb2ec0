# Open: a full ring can cause an OOM kill of its script

**Found by** a review of the documented limits.

**Symptom.** With a paused agent and a limit of 64 MiB, a script allocated 31 MiB of ring pages. One that needs the rest can be killed. The kill itself was not reproduced, since the tests create no control group.

**Cause.** A page of tmpfs counts against the control group that allocates it.

**Options.** None was built.

| Option | Objection |
|---|---|
| The agent allocates the ring at admission | 128 MiB took 85 ms of CPU time to allocate and free, for each start. Idle scripts would hold all of `host_ring_quota`, an eighth of the host's memory |
| The agent allocates on demand | The ring fills when the agent is paused or dead |
| A smaller share, or a check of the free memory | More gaps, and a script that grows later is still killed |
| A ring on disk, whose pages can be reclaimed | A hung disk would block the script |

**Test.** `TestScriptAllocatesNoRingPagesUnderMemoryLimit` is expected to fail.
