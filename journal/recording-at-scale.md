# Recording at scale

The targets: 2 million accesses/s on one core of the agent with a p99 of 100 ms to "saved", a nearly idle agent at the typical rate, and no refusal
merely because a host is busy. [The first agent](agent-pipeline.md) missed all three. `testbed/cmd/recordload` was written first, since the
earlier load test had Go writers in place of the shim. [agent-fast-path.md](agent-fast-path.md) continues this. Current figures are in [the manual](../docs/recording-performance.md).

Unless a row says otherwise, figures below are single runs of 5 to 10 s on a 32-vCPU virtual machine with a load average of 30 to 130 from
other work. They support only differences of a factor of about 1.5.

## Where the time went

The guess was per-event work. That holds only for the burst in one run. Everywhere else the profile was led by the kernel's task switch and wakeup
paths and by first touches of each ring's header: fixed costs per wakeup, per visit and per segment.

| Change | Load | Before | After | Kept |
|---|---|---|---|---|
| `GOMAXPROCS=1` instead of 32, nothing else | 400 runs, typical rate | 2.87 cores | 0.83 | As the next row |
| | One run, typical rate | 0.44 | 0.44 | |
| | Six scripts | 0.15 | 0.10 | |
| `GOMAXPROCS` follows the load; read and send every 40 ms, instead of reading every 10 and sending every 30; release chunks in the next pass instead of waking the loop (measured together) | One run, typical rate | 0.44 | 0.24 | yes |
| | Six scripts | 0.15 | 0.05 | |
| | Burst of 1.1 million/s, p99 (the nodes' priority was raised too) | 500 ms | 100 ms | |
| The processor count grows by one and is lowered by trial, instead of doubling and halving by usage | 400 runs, typical rate | 1.72 cores | 1.56 | yes: see below |
| The connection's writer yields before it takes the queue | 400 runs, typical rate | 1.56 | 1.59 | yes, with no gain shown: the load average had tripled |
| Argument normalization by table, without branches | `BenchmarkReadEvent`, 3 alternated runs | 32 to 54 ns | 32 to 51 ns | no |
| S2 instead of zstd, on real segments | Per access | 134 ns, 14.3 B | 76 ns, 20.1 B | no: runs that pass are never repacked, and every byte is encrypted three times |
| S2 and then zstd | Per access | 134 ns, 14.3 B | 97 ns, 19.5 B | no |

All kept changes together, on an idle machine, in three alternated runs against commit 41fab2f:

| Load | Cores before | After | p50 and p99 before | After |
|---|---|---|---|---|
| One run, typical rate | 0.26 to 0.30 | 0.16 to 0.17 | 40 ms; 75 to 150 ms | 50 ms; 150 to 250 ms |
| Burst | 1.13 to 1.15 at 1.19 to 1.23 million/s | 0.94 to 0.96 at 1.17 million/s | 40 ms; 60 to 75 ms | 60 ms; 100 ms |

So the longer interval bought CPU with delay, and the burst's improved p99 in the first table came from the priority, not from the code. The burst's cost per access fell by
only 15%, its rate was 3% lower, and its memory rose from 90 to 130 MB. A 30 ms interval would be the next thing to compare.

The first processor rule doubled the count above 70% usage and halved it below 35%. It never came down: idle processors make the runtime wake threads,
which is usage, so four processors justified themselves. Only a trial shows whether fewer suffice.

An access of the load generator is 64 bytes of columns. Control (15 B) compresses to 0.1 B, payloads (43 B) to 7.7 B, and times (6.2 B) not at all. Nearly all
of zstd's time goes to the payloads, so skipping the other columns would gain nothing. Coarser times would remove up to 43% of the stored bytes, but inference orders
requests by them; that was not tried.

## 400 interpreters at once

| State | Peak of rings | p99 |
|---|---|---|
| 40 ms passes | 1.2 GB | 10 s |
| Rings trimmed in ranges with a time limit, and unmapped off the drain loop | 1.2 to 1.9 GB, and once 127 refusals | 10 s |
| Also more processors during a backlog, larger pooled encoders, and a scheduler weight of 87 times a script's instead of 9 | 46 MB | 250 ms |

The first profile had 36% in `madvise`, one call and one TLB shootdown per 32 KiB chunk, and 15% in `munmap` and `unlink`, all on the drain loop. Removing
those changed nothing visible, because the loop was also short of CPU: it used half a core while a gigabyte waited. `Nice=-10` in the systemd unit does not help
against scripts in other control groups, so the unit now has `CPUWeight`. The last row's three changes were not measured apart.

## Admission

A timeout of 200 ms served two purposes: not to delay scripts during an outage, and not to wait forever. On a saturated host it refused scripts although the
stores were healthy. The agent already probes the stores, so it now waits up to 2 s while they answer and 200 ms while they do not. The cost is that a frozen
agent delays each start by 2.3 s instead of 0.5 s.

## Many short runs

A corpus test with 60 new runs per second made the agent fall behind after 80 s and refuse scripts. The suspect was the longer interval between passes. A rerun of
45 s did not reach the failure, but showed that ended runs, which kept their streams for a minute, had added 4,300 goroutines, and that loops over all runs were over
half of a profile. With 3 s instead, the whole test (4,970 recordings) had no refusal in the samples taken, and rings of 5 to 25 MB after its start. Whether the loops or the
memory caused the failure was not separated. Every load test until then had been shorter than that minute, or had few runs.

## Fleet

The order was 200 agents on one machine, 24 machines, 500, and then 1,000.

- The first check of a run failed on three hosts, with fewer accesses stored than read. The harness had taken an empty ring for "saved", but the events were in the
  spool, and the seal marked their absence as gaps. A later listing had every access and no gap. The harness now waits for the spool too.
- That happened when 500 hosts started the same program on empty stores: each uploaded the C library to each store, up to 3 GB for 2 MB of content. Hosts
  cannot see each other's uploads in progress. This is not fixed.
- With one run per script, a segment has about 14 accesses, and a store's cost is per segment. One stream per host for all its runs would remove that, and the
  agent's cost per run too, but removal, expiry and sealing all rely on a stream belonging to one run. It was not built.

## Release 0.1.0 against the first working build

Alternating with the baseline, commit 91ac98b, on an idle machine:

| Scenario | Load | Accesses/s | Agent cores | Baseline's cores | Memory, MB | Delay p50, ms | p99 |
|---|---|---|---|---|---|---|---|
| `typical` | 400 typical scripts, one run | 131,000 | 0.14 to 0.16 | 0.30 | 71 to 77 | 26 | 48 to 49 |
| `burst` | 400 burst scripts, one run | 2.00 to 2.02 million | 1.01 to 1.21 | 1.80 to 1.84 | 95 to 203 | 37 to 40 | 62 to 89 |
