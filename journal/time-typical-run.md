# Where the time goes: the typical run with one index and ranged reads

**Question.** With [one index](one-index.md), [few round trips](round-trips.md) and running ahead, how long after a failure in a real hour does an engineer wait, and for what?
Does the follower keep up and survive the crash of its store? One machine cannot say: it has neither the cores to record 400 scripts beside the readers, nor a network.
[Release 0.4.0](time-typical-run-0.4.0.md) took 1,131 s on the same kind of machines.

## Method

`python3 -m testbed.workloads.distributed` ([Workloads](../docs/workloads.md#on-several-machines)), with `--failures 300 1200 3600 --crash-follower 1440 --tail 780`. Every figure is from one execution, and **E** marks an estimate.

| | |
|---|---|
| Machines | 61 virtual machines, about 2 ms of round trip apart: 50 hosts of 1 core, three stores of 8 cores and 25 GB of free disk, two of 4 cores for the services, one worker and five engineers' of 8 |
| Noise | The hypervisor took 9 to 22% of the stores' cores, up to 29% of a host's, and up to 40% of an engineer's during a command |
| Load | 400 scripts at their real pace for 73 minutes: 98,274 processes, 208 million accesses, 4.6 GB of segments |
| Builds | They changed during the run. The stores began with `6faff30b`, and were killed and upgraded one at a time at 8 minutes (`3891f207`, when the worker joined) and at 31 (`ece52ab9`). The agents kept `6faff30b`. The last reader was `275185a6` |
| Checks | No gap and no refusal. Every output of a timed replay equals the original, and so do all 800 streams in `logs` |
| Not checked | The replay of all scripts, the traces, the counters and `verify`. The counters had not finished after 40 s |

## From the failure to its replay

The failure is at 60 minutes. Each command has an empty cache and 8 cores. They ran one after the other, from 12 s after the failure on, while the other scripts went on.

| Command | 0.4.0 | Now | Limit | Core-s | Peak MiB | Received, MB | Computing / waiting, % |
|---|---|---|---|---|---|---|---|
| Ten scripts, `--from failure` | | **3.6 s** | 1.5 s (E) | 8 | 691 | 145 | 40 / 57 |
| `why`, `confirmed` | 17 s with a cached index, `unconfirmed` | **14.0 s** | 2 s (E) | 12 | 862 | 169 | 13 / 86 |
| Two scripts from their start | 1,131 s | **9.0 s** | 5 s | 24 | 661 | 630 | 45 / 53 |
| Ten scripts from their start | 172 s with a cached index | **15.4 s** | 5 to 8 s (E) | 83 | 914 | 745 | 83 / 17 |
| `races` | 40 s on a seventh of the run | 7.0 s | 3 s (E) | 23 | 1,133 | 508 | 48 / 51 |
| `history --key` | 32 s on a seventh of the run | 8.1 s | 1 s (E) | 38 | 872 | 510 | 62 / 37 |

The limits of the replays from the start are the scripts' own CPU time, as [before](time-typical-run-0.4.0.md). That of `--from failure` is its 145 MB at 208 MB/s and then its 8 core-seconds on 8 cores, with a little overlap.
The others are what prototypes with a key index and checkpoints reached on a smaller run. Sending and the disk were at most 1% in every row. Six of the ten scripts were still running, so their replay from the start ends at that gap.

| Phase, s | `why` | Two scripts | Ten scripts | `races` |
|---|---|---|---|---|
| Opening the recording | 2.8 | 0.7 | 0.6 | 0.6 |
| Loading the index and the secrets | 3.4 | 0.5 | 0.4 | 0.3 |
| Reading requests | 2.5 | | | 2.1 |
| Replaying, or experiments | 4.9 | 7.4 | 13.9 | 3.7 |

`why` was given an access, since it explains only a run's first failure otherwise. It then sealed a recording of its own and waited for its index, where the others shared the one that the stores had prepared.

| Seconds | `--from failure` | `why` | Two | Ten | `races` | `history` |
|---|---|---|---|---|---|---|
| Failure at 5 minutes, `6faff30b`, no checkpoints | not built yet | 35.6, **a wrong cause** | 12.4 | 11.1 | 94.9 | 13.9 |
| At 20 minutes, `3891f207`, checkpoints for under half of the scripts | 9.6 | 36.5 | 5.3 | 7.7 | killed at 120 | 19.9 |
| At 60 minutes, as above | 3.6 | 14.0 | 9.0 | 15.4 | 7.0 | 8.1 |
| The same failure, 9 minutes later | 4.5 | 14.4 | 8.3 | 19.7 | 7.4 | 9.3 |
| 7 minutes later, 40 ms from the stores | 12.7 | 21.2 | 10.1 | 19.4 | 11.2 | 21.1 |
| 4 minutes later, five engineers at once: the median | 16.3 | 28.8 | 13.1 | 16.4 | 7.4 | 8.2 |
| The last of the five | 23.7 | 30.9 | 22.7 | 25.8 | 20.0 | 17.4 |

The first three rows have different builds, so they show what was fixed and **not** how a command grows with the run. The wrong cause was a later race that an edge to a blocked thread had linked to the failure ([the widening search](widening-search.md)).
The last of five engineers mostly waited for others: each sealed a recording of its own, and the follower published their indexes one after the other, about 3 s each, while its lag rose to 60 s. Two of their machines also lost up to 27% to the hypervisor.

## Recording

| Request | Typical | Slowest 1% | Slowest | Limit |
|---|---|---|---|---|
| Save of an access | 35 ms | 100 ms | under 2.5 s | About 3 ms: a round trip and a sync |
| The same around the 60 s without the follower's store | 40 ms | 150 ms | under 1 s | |
| The same while five engineers read | 35 ms | 100 ms | under 0.5 s | |
| Start of a script | 19 ms | 154 ms | 507 ms | About 2 ms, without a round trip (E) |

| Phase | Half of the hosts | 90% | The last | Why it was last |
|---|---|---|---|---|
| Scripts launched, s after the start | 22.4 | 23.6 | 23.9 | The schedule launches one every 0.06 s |
| Everything saved, s after the scripts' deadline | 4.5 | 8.1 | 13.5 | More work: a shell script outlasts the deadline by up to 14 s |
| A host's p99 of a save, ms | 100 | 125 | 225 | A slower machine, which lost 29% to the hypervisor |

| Machine | Computing, % | Sending, % | Disk, % | Waiting, % | Cores of `reprise`; of its children | Written, MB/s |
|---|---|---|---|---|---|---|
| The median host; the 90th percentile | 17; 20 | 1.6; 1.9 | 0 | 72; 81 | 0.034; 0.041 | 0 |
| The store that mostly had the follower | 35 | 1.8 | 1.0 | 54 | 0.80; 1.68 | 11.5 |
| The two other stores | 12; 14 | 1.8; 2.2 | 1.1; 1.4 | 64; 71 | 0.62 and 0.66; 0 and 0.14 | 9.7; 11.2 |
| The worker | 18 | 0.3 | 0 | 75 | 0.01; 1.11 | 0.2 |

They waited for the scripts' next accesses: no machine was saturated.

- The follower never gave up. Its lag was 3.2 s at the median and its memory at most 3.1 GB. After a kill of its store a successor continued from the saved state 41 and 44 s later.
- The upgrade at 31 minutes raised `causal.Version`, so the follower indexed the run again. That took 7.5 minutes on 3.8 cores, and 3 more to catch up.
- The worker trailed the scripts with a median lag of 39 s, and no trailing replay halted. Its first budget for checkpoints had covered under half of the scripts.
- **A store held 17.4 GB at the end, against a target of 7,** and at most 1.0 GB of temporary files. The pack was about 5 GB. The rest was not broken down; it includes two versions of the index, the follower's states, checkpoints and a seal for each minute.
  No store refused a write. The disks were over 80% full by then, and one had 8.7 GB of objects two minutes later, probably through eviction.

## What stands between each figure and its limit

| Figure | Obstacle | Next design |
|---|---|---|
| `why` | 6.2 s to get a recording of its own, and 4.9 s of experiments that use about one core | Share the prepared recording for an access that it holds. Let trials run ahead |
| Five engineers; 40 ms | Outside the minute after a failure, each command seals and waits for an index: 7.7 s to open at 40 ms | Reuse any published recording that holds the selected failure, and publish once for all who wait |
| `history`, `races` | 510 MB: SSH decoders cannot be saved, so those scripts are decoded from their start | Resume points for SSH |
| Two and ten scripts | 630 MB for two scripts, probably mostly the order log of the whole run. The ten keep 8 cores 83% busy | A projection of the order for the selection. A cheaper start of a replayed child |
| A store's bytes | The pack is a second copy of the run, and superseded derived data stays | One format for both. Break the rest down first |
