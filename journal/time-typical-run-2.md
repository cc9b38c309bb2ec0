# Where the time goes: the typical run with shared recordings and levels

**Question.** Do `--from failure`, `why` and `history` grow between 5, 20 and 60 minutes? Do [shared recordings](shared-recordings.md), resume points for SSH and the [levels of the index](order-levels.md)
remove the misses of [the previous hour](time-typical-run.md), also at 40 ms and for five engineers? What does a store hold, and how long do all 400 scripts take on workers?
One machine has neither the cores to record 400 scripts beside the readers, nor a network.

## Method

The machines and the command are those of the previous hour. Every figure is from one execution unless it has a range, and **E** marks an estimate.

| | |
|---|---|
| Load | 400 scripts for 73 minutes: 98,387 processes, 215 million accesses, 4.6 GB of segments. The follower's store was killed at 24 minutes |
| Build | Stores, agents and workers ran `2a0c6700` throughout, and so did the commands, except in the rows that name `c3f6ed6b` |
| A mistake | The schedule called `why RUN NAME`, which `2a0c6700` lacks. So the commands were upgraded in mid-run, and several figures were taken later than 10 s after the failure |
| Noise | The hypervisor took 6 to 12% of the stores' cores, and up to 21% of an engineer's during a command |
| Checks | No gap and no refusal. Every output of a timed replay equals the original, and so do all 800 streams in `logs`, and 126 scripts from a cut. `verify` found the stores identical. The last 20,500 requests of two counters have all their edges, and none is reversed |
| The trace | From that cut it has 1.7 million lines, and violates none of the 380,047 edges that could be compared. That took the `checktrace` of `358d15cc`: the one of `2a0c6700` refuses a trace that starts with the exit of a blocked call |
| Not checked | The replay of all scripts |

## From the failure to its replay

Seconds, with an empty cache and 8 cores. The scripts went on meanwhile.

| Failure, and start of the commands | `--from failure` | `why` | Two scripts | Ten scripts | `races` | `history` |
|---|---|---|---|---|---|---|
| At 5 minutes, 10 s later | 2.7 | 3.4 | 1.4 | 2.1 | 3.4 | 0.7 |
| At 20 minutes, 10 s later (`why`: `c3f6ed6b`, 191 s later) | 1.8 | 3.3 | 2.9 | 5.4 | 4.8 | 1.9 |
| At 60 minutes, 10 s later, `c3f6ed6b` | 14.9 | 6.8 | 5.6 | 14.3 | 7.8 | 3.7 |
| **At 60 minutes, 96 s later** (`why`: 6 minutes, three times) | **2.2** | **4.8 to 5.1** | **6.2** | **21.3** | **7.4** | **4.7** |
| The same, 40 ms from the stores | 6.2 | 12.3 | 8.3 | 15.8 | 12.3 | 15.1 |
| Five engineers at once, 4 to 6 minutes later: the median | 5.6 | 5.2 | 7.0 | 14.3 | 9.7 | 9.4 |
| The last of the five | 6.4 | 6.2 | 8.1 | 18.3 | 12.3 | 13.5 |
| The previous hour, at 60 minutes | 3.6 | 14.0 | 9.0 | 15.4 | 7.0 | 8.1 |
| Target | 3 | 5 | 10 | 15 | 5 | 2 |
| Limit (E), counted as before | 1.5 | 2 | 5 | 5 to 8 | 3 | 1 |

Every `why` that ran was `confirmed`. `--from failure` is flat. `why`, `races` and `history` still grow with the run.

**A command of another build used none of the worker's checkpoints,** and did not say so. They hold the addresses of the replay shim, which had changed. That is the 14.9 s, and a part of the 6.8 s.

| At 60 minutes | `--from failure` | `why` | Two scripts | Ten scripts | `races` | `history` |
|---|---|---|---|---|---|---|
| Core-seconds | 4 | 6 | 4 | 73 | 16 | 15 |
| Received, MB (before) | 138 (145) | 119 (169) | 107 (630) | 289 (745) | 524 (508) | 246 (510) |
| Peak MiB | 652 | 701 | 475 | 777 | 1,251 | 864 |
| Computing / waiting, % | 37 / 60 | 26 / 72 | 27 / 70 | 48 / 48 | 34 / 54 | 42 / 44 |

Sending and the disk were at most 1%. The bytes, memory and shares of `why` are from `c3f6ed6b`. Ten scripts took 12.8 to 21.3 s in eight executions, with a median of 14.6; the slowest waited for half of its time, for an unknown reason.

## All scripts on workers

Sixteen workers of 8 cores replayed **31% of the 177 million accesses in 240 s,** when the command was ended. That is about 13 minutes for all (E), against a target of 25 s.
The workers used 1,850 core-seconds, 6% of their cores, and the command 60. One worker used 404 and the median 91, so the division is uneven. What the others waited for was not measured.

## Recording

| Request | Typical | Slowest 1% | Slowest | Limit |
|---|---|---|---|---|
| Save of an access | 35 ms | 90 ms | under 1.5 s | About 3 ms: a round trip and a sync |
| The same while five engineers read | 40 ms | 100 ms | under 0.5 s | |
| Start of a script, on a host of one busy core | 15 ms (was 19) | 74 ms (was 154) | 814 ms | About 2 ms (E) |

| Phase | Half of the hosts | 90% | The last | Why it was last |
|---|---|---|---|---|
| Scripts launched, s after the start | 22.4 | 23.6 | 23.9 | The schedule launches one every 0.06 s |
| Everything saved, s after the scripts' deadline | 4.7 | 10.9 | 12.0 | More work: a shell script outlasts the deadline by up to 14 s |
| A host's p99 of a save, ms | 90 | 100 | 125 | A slower machine, which lost 20% to the hypervisor |

| Machine | Computing, % | Sending, % | Disk, % | Waiting, % | Cores of `reprise`; of its children | Written, MB/s |
|---|---|---|---|---|---|---|
| The median host; the 90th percentile | 16; 19 | 1.6; 2.0 | 0 | 76; 81 | 0.035; 0.041 | 0 |
| The three stores | 9 to 19 | 1.5 to 1.7 | 0.5 | 74 to 77 | 0.40 to 0.61; 1.26 together | 7.6 to 7.8 |
| The worker | 19 | 0.3 | 0 | 75 | 0.01; 1.18 | 0.1 |

They waited for the scripts' next accesses. The follower's lag was 3.0 s at the median and at most 29 s, and its memory at most 3.3 GB, with 1.3 GB of live heap at 41 minutes.

A store held 12.0 to 12.5 GB (was 17.4; target 7): segments 4.6, pack 3.5, index 1.6, checkpoints 1.3, and seals and states 1.0. Its temporary files took at most 0.9 GB.

`perf` on a store without the follower showed 0.42 cores, 20,000 system calls and 8,400 context switches a second. Go's scheduler and its monitor thread had 37% of the samples, the connections 31%, the journal 12% and listings 7%.

## What stands between each figure and its limit

| Figure | Obstacle | Next design |
|---|---|---|
| `why` at 40 ms | Its experiments took 8.1 s, probably in sequential reads | Fetch what a trial reads at once, and run the trials in parallel |
| `history`, `races` | They decode 250 to 690 MB, and `history` more the longer after the failure it starts | Keep the text of a request in the key index |
| Ten scripts | 73 core-seconds, of which most are the scripts' own | Divide long scripts at their checkpoints |
| All scripts | The workers were idle, and one had four times the median's work | Find the wait. Divide by CPU time, which the children dominate, and move pieces |
| Checkpoints | Only the build that wrote them can restore them | Keep the shim's state out of a checkpoint |
| A store's bytes | The pack is a second copy of the run | One format for both |
| A store's cores | Wake-ups for small messages | Fewer, larger messages from each agent |
