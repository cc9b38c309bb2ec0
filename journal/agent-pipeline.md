# The agent's cost per event

This is the first version. [recording-at-scale.md](recording-at-scale.md) continues it.

## Problem

2 million accesses/s should take at most one core, 256 MB and 100 ms to save. `TestLoad` makes that load, which is 4.67 million events/s,
so the budget is 214 ns per event. All figures are from a 32-vCPU AMD EPYC virtual machine that other builds and tests kept busy.
Only the alternated rows support a comparison of less than about 20%.

## Changes

| Change | Cores | Runs | Kept |
|---|---|---|---|
| First version | 2.08 to 2.29 | 3, load average about 12 and up | |
| A free list of zstd encoders instead of `sync.Pool` | 1.50, from 2.17 just before | 1 | yes |
| Scan the claim bitmap only as far as it was ever used | 1.59, from 1.54 | 1 | yes: no gain in the total, but the scan fell from 2.9% of 2.08 cores to 1.9% of 1.54, together with the next row |
| Poll every 10 ms instead of 5, flush every 30 instead of 25 | 1.28 and 1.54 | 2 | yes |
| `GOMAXPROCS` 4 instead of 32 | 1.46 to 1.52, against 1.47 to 1.50 | 3 each, alternated | no |
| `GOGC` 400 instead of 100 | 1.46 to 1.52, against 1.37 to 1.53; 112 to 165 MB against 49 to 53 | 3 each, alternated | no |
| Parse a record's header in place, not from a copy | `BenchmarkReadEvent`: 29 to 46 ns, from 42 to 49 | 3 each, alternated | yes |

The first profile showed garbage collection and scheduling, and the guess was that the runtime needed tuning. It did not: the garbage was
encoders. A `sync.Pool` caches per processor, and a stream's goroutine moves among 32.

The result is 1.3 to 1.5 cores: **a miss**. The machine was never idle during this work, so the figure for idle cores is unknown. The profile
is flat: about 20% zstd, 16% column encoding and summaries, 15% parsing and normalizing, 12% copying (mostly cache misses on memory that another
core wrote), and the rest per-visit cache misses, TLS and the kernel. Two things are not tried: a one-byte code for an event that repeats the
previous one of its call, and draining on several cores, which the present limit of a few million accesses/s per host would need.

Save delay followed the machine's load. At load averages of 50 to 67, nine runs of 4 s had a p99 of at most 50 to 100 ms. Four later runs of 10 s, at
39 to 93, had 250 to 500 ms.

## 400 scripts importing netmiko at once

Each makes 18,300 events. With the real shim, the agent used 26 to 35 ms of CPU per script, and the segments were 130 KB per script, since modules are blobs.
Payloads are looked up by `maphash` and compared, so SHA-256 runs once per module and unsaved segments share one copy.

The 400 interpreters and other work put the load average at 100 to 270, with the agent and the stores competing for the same cores.

| Runs | Refused | Gaps, stalls | Save delay p50 | p99 |
|---|---|---|---|---|
| One run, empty stores | 0 | 0 | 60 ms | 2.5 s |
| One run, code already stored | 0 | 0 | 60 ms | 1 s |
| 400 runs, first version | 95 | 0 | 500 ms | 10 s |
| 400 runs | 6 | 0 | 500 ms | 2.5 s |

The prototype took 27 s, and the target is 100 ms: **a miss**. The first version flushed on its timer however slow the stores were, and spooled after
500 ms, which added synced writes exactly when the disk was the problem. Now a stream with two unconfirmed segments flushes every 200 ms, and spools
after 2 s unless a ring is filling. Those two changes were measured only together, once. Many runs on one host remain the weak case, because each
segment has a fixed cost in the agent and in three stores.
