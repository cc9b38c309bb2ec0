# Where the time goes: the typical run with release 0.4.0

**Question.** How long does the main job take at full size on separate machines, and what does it wait for? One machine had shown 58 s for the first replay.
That figure was wrong for users: loopback has no latency, and a run that is compressed in time has a third of the processes.

Build `982a2ad5`. Every figure is from one execution. **E** marks an estimate.

| | |
|---|---|
| Machines | 56 AMD EPYC virtual machines, about 2 ms of round trip apart: 50 hosts of 1 core, three stores of 8 cores and 24 GB of disk, two of 4 cores for the services, and the engineer's with 8 |
| Link | One TCP connection from a store to the engineer carried 208 MB/s |
| Noise | The hypervisor took 12 to 24% of the stores' cores, and up to 31% of a host's |
| Load | The mixed run at its real pace (`--rate 45`) for one hour: 400 scripts, 80,612 processes, 179 million accesses, 50 GB of raw events, 4.0 GB of segments. Each host also started a short script every 30 s |
| Fault | After 24 minutes the follower's store was killed, and restarted a minute later |
| Checks | No gap. Every replayed output equals the original |

## From the failure to its replay

| Command | Time | Limit | How the limit is counted |
|---|---|---|---|
| **Two scripts, empty cache, 10 s after the failure** | **1,131 s**, 5.3 GB of memory | about 5 s | The slower script's own CPU time in a replay, 4.1 s for as many accesses, and under 0.2 GB over the link (E) |
| The same, with the index in the cache | 18 s | the same | |
| Ten scripts, with the index in the cache | 172 s, 753 core-s | 5 to 8 s (E) | Their own CPU time over 8 cores, or the slowest one's |
| The same with `--run-ahead` | 86 s, 641 core-s | the same | |
| `why`, with the index in the cache | 17 s, and `unconfirmed` | 2 s (E) | A prototype that looks keys up and starts its trials at a checkpoint |

One machine runs these commands, so their phases have no spread across machines.

| Phase of the 1,131 s | Seconds | Busy cores, of 8 | Received | What the engineer's machine did |
|---|---|---|---|---|
| Before the index | about 780 | 0.3 | 11.4 GB, at 8 to 26 MB/s | **Waited 96% of the time,** for one read after another |
| Building the index of the whole run | about 330 | 2 to 6 | 4 to 16 GB; another command shared the link | Computed, and wrote temporary files |
| Replaying | about 20 | 1.5 | | Mostly one script at a time |

- The follower gave up on periods 50 s into the run, because an edge ended in an earlier period. The command then tried periods itself, and at last built the whole index.
- In a smaller run behind a delaying proxy, all three stack samples of the first phase were in `PeriodBuilder.startProcesses`, where one goroutine reads the first block of each process in turn. 64 KiB for each 3 ms is 21 MB/s.
- The store's own build of that index filled its disk with over 13 GB of temporary files, so that the store refused writes. It failed and began again, and had published nothing after 25 minutes.
- The burst below was recorded from 727 s to 794 s of that command, and its replay shared the engineer's machine from 829 s on. The last 400 s may therefore be somewhat too long.

## Recording

| Request | Typical | Slowest 1% | Slowest | Limit |
|---|---|---|---|---|
| Save of an access | 35 ms | 100 ms | under 1.5 s | About 3 ms: a round trip and a sync of 0.85 ms. The rest is probably the agent's batching |
| The same, in the 150 s around the store's crash | 40 ms | 110 ms | under 0.75 s | |
| Start of a script | 22 ms | 176 ms | 615 ms | About 2 ms, without a round trip (E) |

| | Half of the hosts | 90% | The last |
|---|---|---|---|
| A host's p99 of a save | 100 ms | 125 ms | 175 ms |
| Cores of an agent | 0.035 | 0.041 | 0.047 |

The last host was a slower machine: it lost 31% of its core to the hypervisor, and the median one 8%. Hosts were idle three quarters of the time.
A store computed on 1.2 to 1.8 of its 8 cores, waited for its disk on 0.15, and was otherwise idle.

A store does far more than its bytes need. For 1.1 MB/s of segments it used 0.7 to 0.9 cores without its follower, synced 600 times a second, wrote 13 MB/s and received 7 to 10 MB/s.
It ended with 11 GB, where `ls` shows 4.2.

## The burst

400 scripts of the C load made 2.05 million accesses/s for 66 s, each host with a key-value store of its own: 134 million accesses.

| Phase | Half of the hosts | 90% | The last |
|---|---|---|---|
| Recording, with no gap, stall or refusal | 66.4 s | 66.5 s | 66.8 s |

Saves took 46 ms, 125 ms at p99 and at most 750 ms. The follower published the pack 6.5 minutes after the burst had ended, and its index then filled that store's disk too.
A replay of two scripts had not begun after 400 s, in which it used 25 core-s.

## Three sites

One store in each site, 30, 60 and 80 ms apart, and 50 starts/s of `date`. The disk of one remote store was nearly full.

| | Typical | Slowest 1% |
|---|---|---|
| Start | 68 ms | 167 ms |
| Save | 175 ms | 400 ms |

While the hosts' site was cut off from the two others for 25 s, 1,222 scripts ran unrecorded, each with its `refused` gap. `ls --label` took 17 s for the 4,500 runs.

## What follows

| Finding | Kind | Change |
|---|---|---|
| 780 s of sequential reads | Waiting | Read exact ranges, many at once |
| 330 s for an index that the follower should have had | Repeated work | One index algorithm that never gives up |
| 641 core-s for ten scripts whose own code needs under 60 | Busy | Shared clock columns in the plan, pollers that sleep, running ahead |
| A start waits for a quorum | Waiting | Admission on the host alone |

Not measured: workers, several groups, power loss, and `races` and `history` on this run.
