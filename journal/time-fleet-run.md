# Where the time goes: the fleet-wide run and the burst

**Question.** What fails first with 3,000 scripts, and with 2 million accesses/s: the agents, the stores, the follower, the trailing workers or the commands?
[One follower's limits](follower-limits.md) were estimated from runs of a fortieth of that size. The scripts alone need over 60 cores, so one machine cannot answer this.

## Method

Separate machines, 2 ms apart: two groups of stores and three workers with 8 cores each, 75 hosts with 2, two machines for the services, and an engineer's with 8.
The commands are those of [the workloads](../docs/workloads.md#on-several-machines). Each run was made once. The hypervisor took 6% of the median machine's cores, and up to 52%.

## One follower

Build `81b477e6`. Both runs were cut short, since the answer was plain after three minutes.

| | The burst | The fleet-wide run |
|---|---|---|
| Load | 400 scripts for 166 s, 1.8 million accesses/s, 307 million in all | 3,000 scripts for 516 s after 180 s of launches, 320,000 accesses/s, 96,099 processes |
| Segments | 2.4 GB, 8 bytes for each access | 4.4 GB, 22 bytes |
| Gaps and refusals | None | None |
| Save of an access: typical; slowest 1%; slowest | 35 ms; 70 ms; 2.5 s | 35 ms; 90 ms; 1 s |
| Everything saved, s after the scripts' deadline: half of the hosts; 90%; the last | 0.4; 3.9; 4.4 | 10; 13; 14. A shell script outlasts the deadline by 14 s |
| The median host: computing; sending; disk; waiting, % | 37; 6; 0; 50 | 26; 3; 0; 65 |
| Cores of an agent; of a store | 0.08; 0.5 to 0.6 | 0.07; 0.4 to 0.9 |
| The follower's cores, of 8; its memory | 3.0; 3.2 GB | 3.1; 3.7 GB |
| The index's lag | 89 s after 109 s, and then it published no more | 194 s after 307 s |
| Trailing | One worker of three, 173 s behind | Mostly one worker, up to 216 s behind |
| **Ten scripts, `--from failure`** (limit about 2 s, E; target 10 s) | **Had not begun after 150 s** | **Had not begun after 70 s** |
| `why`, ten scripts from their start, `history` | Not run | None ended within 70 s |

Recording is no obstacle. The commands waited for 90 to 96% of their time, for the one follower, while five stores and two workers were idle.

A minute of the follower's profile in the fleet-wide run had the pack at 33%, of which chained segments 25%, the secrets at 22% and the garbage collector at 20%. The index had about 15%.
These phases take turns. Each seal that a trailing worker requested stopped the index for a publication of the pack, which took 7 to 66 s, and a state of 150 to 190 MB stopped everything for 8 to 9 s.
All derived data went to one group, whose stores had three times the bytes of the other's.

## Tasks on other machines

Build `6eebb847`, on the same machines, with the fleet-wide run for 150 s after its launches. The pack kept up, in 2 to 7 s for each step, and the three workers shared the trailing, at most 49 s behind.
**The index still advanced at 30 to 45% of real time, and neither `--from failure` nor `why` had begun after 60 s.** The other stores were 85% idle.
The garbage collector took 40% of the follower's time at first and 60% later: 2.2 to 2.4 GB were live, under a limit of 3.4 GiB and a growth of 40%.

**Next question.** Does the index keep up with a limit that follows the live heap? Has the typical run kept its figures on the new follower, and how long do all of its scripts take on 128 cores of workers?

## A heap limit that follows the live heap

Build `a1af9f2b`, which also saves fewer states while it is behind, and gives more searches for secrets to tasks. Their gains were not measured one by one. The run lasted 186 s after its launches, and had 83 million accesses and no gap.

| Command | Begun after the failure, s | Seconds | Target | Limit (E) | Computing; waiting, % | It waited for |
|---|---|---|---|---|---|---|
| Ten scripts, `--from failure` | 10 | **95.5** | 10 | 2 | 3; 96 | The index, for 92.5 s. The replay took 2 s |
| `why`, `confirmed` | 106 | **96.5** | 15 | 3 | 5; 92 | The run had just ended: 61 s to open its last recording, and 28 s for that index |
| `history --key` | 203 | 2.4 | | 1 | 21; 76 | |
| Ten scripts from their start | 205 | 3.2 | | 2.1 | 42; 54 | |

Every output equalled the original. The index's lag stayed near 30 s for the first 40 s of the full load, and was 55 s at the failure. It then advanced at about two thirds of real time, and took 35 s more to end and publish.
The follower and its store's other children had 7.9 GB, against a target of 4 for one process. The other stores were 68 to 80% idle, and trailing was at most 38 s behind.

The burst then ran for 81 s after its launches, with no gap. The pack kept up, and a failure was sealed and published in about 1 s. The index had 5 to 6 cores and up to 4.8 GB. It took 225 s for its last 56 s of backlog, which is a quarter of real time.
**It was published 249 s after the failure, and `--from failure` had timed out at 240 s.**

## What stands in the way

| Obstacle | Measurement | Next design |
|---|---|---|
| The scan and the inference are in one process | Only [an eighth of the index's work](dense-index.md) can move | The scan as a task for each host |
| A failure's period waits for all earlier ones | 92.5 s of 95.5 | Index the last seconds first, or let the scripts run and show their output once the order has come |
| A state stops the index | 240 MB, and 7.6 s to encode | Flat tables that need no reflection |
| The heap is mostly pointers | 2.2 to 4.1 GB live | The same |

## The typical run on this follower

Build `a1af9f2b`, with [the earlier method](time-typical-run-2.md), 10 s after each failure. The hypervisor took about as much of the stores' time as they used, so this is no fair comparison.

| Failure at | `--from failure` | `why` | Two scripts | Ten scripts | `races` | `history` |
|---|---|---|---|---|---|---|
| 5 minutes | 3.8 | 5.1 | 2.4 | 4.4 | 8.8 | 1.2 |
| 20 minutes | **13.5** | 3.4 | 3.2 | 4.3 | 6.5 | 1.6 |

Of the 13.5 s, 10.8 were a wait for the index. Two scripts had failed 7 s apart, and the follower ended and published the index for each in turn, in 11 to 12 s. The command needed the second.

The follower's store was killed at 24 minutes. Its successor continued from a state that was six minutes old, and had caught up 135 s after the kill.
At 40 minutes the six commands took 2.8, 3.2, 3.7, 10.2, 3.3 and 2.3 s. A store held 7.4 to 7.7 GB.
**All 400 scripts, with 122 million accesses, took 32 s on 16 workers of 8 cores,** of which 15 had just started. Every output equalled the original.

`verify`, the exit statuses and the sampled counters were right. **The trace of 126 scripts from a cut had 4 violations** among 380,498 compared edges.
The first was that line 1,633,157 of 1,644,336 did not precede line 1,543,890, which is `lock_holder3:253758`. The recording was not kept. A smaller run showed the same, and there [the checker lacked a rule](bugs/trace-check-fails-at-a-boundary.md).
