# Where the time goes in release 0.5.0

**Questions.** They need the full size, a real network and machines that lose power, so one machine cannot answer them.

1. Does the typical run keep its figures for a real hour on the divided follower, also 40 ms from the stores and for five engineers? Do [the four violated edges](time-fleet-run.md#the-typical-run-on-this-follower) recur?
2. Does the index keep up with the fleet-wide run and with the burst?
3. How many starts a second does one group sustain?
4. Do the promises hold with power loss?

## Method

The machines and commands are those of [the manual](../docs/performance.md#method), which also has the times of the commands. Each run was made once, and **E** marks an estimate.
The hour ran `75b7779a`, and the others `c85c83c4`. Between them the index became [1.3 to 1.5 times as fast](index-throughput.md), and the traps on shared mappings went.

| Run | Size | Checks |
|---|---|---|
| The typical run | 67 minutes, 90,371 processes, 202 million accesses | No gap or refusal. Every timed replay had the original output, also that of all 400 scripts. `verify`, the statuses and 20,500 requests of two counters were right. The trace of 126 scripts from a cut violated none of 374,700 compared edges, by [the corrected checker](bugs/trace-check-fails-at-a-boundary.md) |
| The same in half the time | 86,293 processes, 181 million accesses, with the follower's store killed at 12 minutes | The same checks, without the replay of all scripts. None of 824,092 compared edges was violated |
| The fleet-wide run | 3,000 scripts for 12 minutes after their launches, 242 million accesses | No loss at any agent, and the timed replays had the original output. No trace was checked |
| The burst | 326 s, 596 million accesses | The same. Its second failure, at 5 minutes, was not awaited |
| Starts | 36,400 at 130 a second, and 105,000 at 350 | Of the first, the 16,398 that had not expired were listed with their true state, and 32 replays were right. 89 further rows, probably runs in the middle of their expiry, were `unknown` with a gap. The second load was not checked |
| [Power loss](fault-check.md) | 19 machines | |

## The last table

The commands of the typical run at 60 minutes. The limits of the first two and the last two are counted as [before](time-typical-run.md).

| Command | Seconds | Limit (E) | Core-seconds | Received, MB | Computing / waiting / stolen, % | What stands in the way |
|---|---|---|---|---|---|---|
| Ten scripts, `--from failure` | 3.2 | 1.5 | 7 | 135 | 41 / 44 / 14 | Opening 86,000 processes, and the scripts' way from their checkpoints to the cut |
| `why` | 3.1 | 2 | 4 | 119 | 22 / 73 / 5 | Its steps follow each other: open, read the requests, and two replays |
| Two scripts from their start | 6.0 | 1.1: their core-seconds over 8 cores | 9 | 111 | 56 / 35 / 9 | The same opening, and few pieces for 8 cores |
| Ten scripts from their start | 27.9; 21.8 to 23.0 on four quieter machines | 12: likewise | 91 to 109 | 259 | 56 / 13 / 31 | CPU time. The previous hour took 73 core-seconds and 14.6 s without pieces. In half the time the later build took 80 and 15.9 s. Neither was profiled |
| All scripts on 128 cores | 54.6 | 35: about 4,500 core-seconds | 19 in the command | 243 | The workers: 42 / 56 / 1, over the 90 s for which they existed | 7 s to seal and open. 5% were replayed after 10 s more, while the workers filled their caches |
| `races` | 8.1 | 3 | 17 | 217 | 34 / 49 / 16 | It decodes whole sections for a few requests |
| `history --key` | 3.1 | 1 | 8 | 162 | 35 / 50 / 14 | The same. The key index could keep the text of a request |

Sending and the disk were at most 1%. The last column is from the commands' own progress lines and from earlier profiles.

| Phase of the recording | Half of the hosts | 90% | The last | Why it was last |
|---|---|---|---|---|
| Scripts launched, s after the start | 22.4 | 23.6 | 23.9 | The schedule launches one every 0.06 s |
| Everything saved, s after the scripts' deadline | 4.3 | 7.8 | 13.8 | More work: a shell script outlasts the deadline by up to 14 s |
| A host's p99 of a save, ms | 100 | 100 | 125 | A slower machine, which lost 11% to the hypervisor |

| Request | Typical | Slowest 1% | Slowest | Limit |
|---|---|---|---|---|
| A save | 35 ms | 100 ms; 750 ms around the crash of a store | under 2.5 s | About 3 ms. The agent batches for longer, to keep segments small |
| A start, on one busy core | 17 ms | 69 ms | 985 ms | About 2 ms (E). The Go runtime of `record`, and the shim's start |

| Machine | Computing, % | Sending, % | Disk, % | Waiting, % |
|---|---|---|---|---|
| The median host; the 90th percentile | 16; 19 | 1.7; 2.1 | 0 | 79; 84 |
| The three stores | 13 to 19 | 1.7 to 1.9 | 0.6 | 71 to 81 |
| The worker | 22 | 0.2 | 0 | 77 |

They waited for the scripts' next accesses. A store held 11 GB: segments 4.2, pack 3.4, index 1.6, checkpoints 1.3, and seals 0.5. It wrote 6.5 times its segments, against a target of 3. The pack is still a second copy of the run.

## The larger runs

| | The fleet-wide run | The burst |
|---|---|---|
| `--from failure`, against a limit of about 2 s (E) | 60 s at 2 minutes, and 70 s at 10. It waited for 94 to 96% of that | 174 s at 1 minute, and waited for 98% |
| The index's lag | 17 s at the median, and at most 54 s | 211 s after 326 s, and growing |
| The follower's store: computing; waiting | 66%; 29% | 74%; 22% |
| The five other stores: waiting | 76 to 83% | 48 to 74% |
| The follower's memory | 11.6 GB, of which up to 6 were live | 10.9 GB |

The fleet-wide index now runs at about real time, where it ran at two thirds. That leaves no slack: after a state of 387 MB, which took 7.9 s to encode, the lag went from 16 to 47 s, and both failures came at such a time.
Ten scripts from their start took 61 s, because their recording was no longer recent and they waited for a new one's index.

**What stands in the way** is unchanged: one process scans and infers, and a failure waits for all earlier periods. [The designs](time-fleet-run.md#what-stands-in-the-way) that remain are the scan as a task for each host, and flat tables.
So more machines do not make the index faster, and that ratio was not measured. Nor was the lag after the loss of a machine in the burst.

## Starts

| Starts/s | A store's cores; its children's | Delay of the index of the starts | Expiries/s | Result |
|---|---|---|---|---|
| 130 | 1.0, and 1.7 once runs expire; 0.4 | 8 to 16 s | 101 to 155 | Sustained for 280 s |
| 350 | 1.4 to 1.8; 0.2 to 0.7 | 277 s after 320 s | Not counted | The hosts had hundreds of spool files each, 30 s after the load |

The test network and the hypervisor took about 1.6 of a store's 4 cores at 350 a second. No rate between the two was tried. [A start costs each store 12 ms](store-backlogs.md), and 500 a second allow 8.

## Against 0.4.0

Alternately on one idle machine of 32 cores, three times each. The run had 160 scripts for 150 s at four times the real pace, and had ended. The stores were started for each execution, and the reader was 2 ms away with an empty cache.

| | `982a2ad5` | `e52a2c0c` |
|---|---|---|
| Two scripts, s | 21.4, 20.1, 22.9 | **23.1**, 1.7, 2.0 |
| Ten scripts, s | 32.7, 32.1, 37.5 | **20.7**, 2.1, 2.5 |
| Added to the start of `/bin/true`, with local stores, ms | 7.0, 9.4, 8.5 | 8.4, 8.2, 8.6 |

In its first execution the new build used 150 core-seconds, as the old one always did. The stores had been stopped right after the run, so it probably found no published index and built its own.
Against the baseline `91ac98b`, on a machine that was busy in the later rounds, **all three executions of `52f2ffc8` did so:** ten scripts took 21.5, 37.8 and 28.2 s, against 13.8, 14.4 and 31.9 s.
So a command that must build the index itself is no faster than the baseline, and can be slower. Why the restarted stores did not publish in time was not traced. A start added 7.5, 9.9 and 9.2 ms, against 9.3, 11.2 and 14.9.

The start has not become cheaper than in 0.4.0 beside local stores. Its gain is that it no longer waits for distant ones.

What a call costs, by [the manual's method](../docs/recording-cost.md#method), with `982a2ad5` and `077786b6` alternately:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Added to a `write` to `/dev/null`, ns | 116, 112, 103 | 138, 140, 123 |
| Added to a socket call, ns | 196, 56, 393 | 219, 47, 230 |
| Fork-heavy bash, % of the native rate | 58, 61, 59 | 60, 60, 58 |

The `write` probably pays for [the exact timestamps](event-times.md). Forks are no cheaper.
