# Recording at scale

The targets: 2 million accesses/s on one core of the agent with a p99 of 100 ms to "saved", a nearly idle agent at the typical rate, and no refusal
merely because a host is busy. [The first agent](agent-pipeline.md) missed all three. `testbed/cmd/recordload` was written first, since the
earlier load test had Go writers in place of the shim. [agent-fast-path.md](agent-fast-path.md) continues this. Current figures are in [the manual](../docs/sizing.md).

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

## Measurements of release 0.1.0

[Recording performance](earlier-measurements.md#method) has the method.

| Target | Result |
|---|---|
| 400 processes at 5,000 accesses/s on one agent for 10 minutes, one store erased: no gap, no stall | Met |
| That agent within one core and 256 MB | Memory met. CPU met in that run, with 0.92 cores. **Missed** in short runs on other machines: 1.01 to 1.21, and 1.40 to 1.46 on a contended one |
| Delay to saved at that load: p99 100 ms | Met |
| 250 ms while a store is down or catches up | Met on 500 hosts. **Missed** on one host for 3 of those 100 seconds, with 750 ms |
| 400 interpreters starting at once, within the delay target | Met in one run. **Missed** as 400 runs: 132 to 156 ms |
| Ten times the load that the agent can take | Met |
| 3,000 scripts on 500 hosts, with a burst and failures | Met |
| 15 million accesses/s | Met for 66 s with four groups of stores, at a p99 of 52 ms |
| 1,000 machines at the typical load | **Not measured** with this version. An earlier one had no gap on 979 machines, at a p99 of 250 to 500 ms |
| 1.7 times the throughput per doubling of store groups | Met in five of six comparisons; the other is 1.5 |

### One host

`host.sh SCENARIO...` runs the three stores and the scripts' servers on the same machine. Ranges are over three runs of 8 to 22 s. None had a gap, a stall or a refusal.

On an otherwise idle machine with 32 vCPUs:

| Scenario | Load | Accesses/s | Agent cores | Memory, MB | Delay p50, ms | p99 |
|---|---|---|---|---|---|---|
| `typical` | 400 typical scripts, one run | 131,000 | 0.14 to 0.16 | 71 to 77 | 26 | 48 to 49 |
| `burst` | 400 burst scripts, one run | 2.00 to 2.02 million | 1.01 to 1.21 | 95 to 203 | 37 to 40 | 62 to 89 |

On 32 vCPUs that waited 120 to 240 s per minute for their physical host:

| Scenario | Load | Accesses/s | Agent cores | Memory, MB | Delay p50, ms | p99 |
|---|---|---|---|---|---|---|
| `burst` | As above | 1.94 to 1.99 million | 1.40 to 1.46 | 124 to 192 | 41 to 44 | 77 to 89 |
| `burst-runs` | `burst` as 400 runs | 1.33 to 1.47 million | 1.69 to 1.85 | 177 to 195 | 38 to 46 | 78 to 121 |

On 16 vCPUs of a machine that was busy with other work:

| Scenario | Load | Accesses/s | Agent cores | Memory, MB | Delay p50, ms | p99 |
|---|---|---|---|---|---|---|
| `six` | 6 typical scripts, each its own run, on empty stores | 1,970 | 0.04 | 35 | 23 to 25 | 49 to 111 |
| `typical-runs` | `typical` as 400 runs | 117,000 to 123,000 | 0.36 to 0.39 | 80 to 85 | 37 to 40 | 62 to 117 |
| `burst-runs` | `burst` as 400 runs, on too few free cores | 1.1 to 1.8 million | 1.0 to 1.3 | 196 | 32 to 37 | 72 to 172 |
| `netmiko-one` | One interpreter imports netmiko, on empty stores | | | 88 to 114 | 230 to 236 | 298 to 396 |
| `netmiko` | Then 400 do so at once, in one run | | 0.7 to 0.8 | 175 to 187 | 44 to 47 | 93 to 96 |
| `netmiko-runs` | The same as 400 runs | | 1.1 to 1.2 | 194 to 199 | 66 to 77 | 132 to 156 |

Separate runs cost more because each has its own segments, and must link its code in the stores before its events can follow.

#### Ten minutes with a store erased

`host.sh store-loss-600`, one run on those 16 vCPUs. One store was killed after 240 s and started empty 32 s later. For lack of disk space, **two of the three stores
were on tmpfs**, the erased one included, so the disk's fsync was needed for a quorum only while that one was away.

| | |
|---|---|
| Accesses | 1,201,045,345, at 2.006 million/s; the stores have the same count, in 18.6 GB |
| Gaps, stalls, refusals | None |
| Agent | 0.92 cores (1.25 in the worst second), 209 MB, and at most 128 MB of rings |
| Delay | p50 37 ms, p99 78 ms, p99.9 574 ms |
| Seconds with a p99 over 100 ms | 11 of 600. Three in a row, during the catch-up, had about 740 ms; the next worst had 175. Slow syncs of the one disk are the likely cause, which is not proven |
| Catch-up under load | 68 s, the first 60 without priority over the scripts |

#### Overload

`host.sh overload`, one run on those 16 vCPUs, confines the agent to a quarter of a CPU. For 20 s, 24 copies of `dd` offered 24 million accesses/s, of which it read at most 2.5 million/s.
The saved accesses (53 million) and those in gaps (427 million) added up exactly. Scripts stalled for 2.2% of their time on average, against a bound of 5%. A new script was refused.
The agent stayed within 164 MB, and the rings within their quotas (3.2 GB). It emptied them by itself in about 16 s, and then recorded new scripts at a p99 of 79 ms. Full rings delay saving by up to 30 s.

With 20 or 200 runs that read 1.3 GB of random bytes in 3 s, and stores that share one core, the agent stayed within 209 MB and spooled the excess. That is one run of each, with `recordload -separate-runs`.

### Fleet

`testbed/cmd/recordload/fleet.sh` on 500 hosts with one vCPU and six scripts each, and stores with 8 vCPUs. A run covers up to 67 hosts. The network is a user-space tunnel that uses the
machines' own processors, which differ in speed by up to a factor of two. Each row is one run.

| Scenario | Load | Groups | Seconds | Saved accesses/s | Delay p50, p99, ms | Agent cores | Each store: cores, MB/s |
|---|---|---|---|---|---|---|---|
| `start` | Typical, with a program that no store has | 4 | 5 | Up to 0.98 million | 26, 52 | 0.04 | |
| `typical` | Typical | 1 | 20 | 0.98 million | 28, 81 | 0.04 | 1.7, 21 |
| `typical-runs` | Typical, each script its own run | 1 | 20 | 0.98 million | 28, 53 | 0.04 | 2.1 to 2.3, 40 |
| `mixed` | Typical, with 402 burst scripts. One store was erased and down for 20 s, and four hosts lost power | 1 | 50 | 2.86 million | 31, 62 | 0.04 | 2.0, 48 |
| `burst` | 3,000 burst scripts | 4 | 66 | 15.3 million | 28, 52 | 0.06 | 1.4 to 1.8, 48 to 63 |

No row had an overflow, a stall or a refusal. The only gaps were one for each of the 24 scripts of the four hosts. For all other hosts, the stores have exactly the accesses that
the agents read: 1,008,022,554 in `burst`. Every 50th host replayed two scripts in each row. The worst second of any row, its first, had a p99 of 212 ms; while the store was
down or catching up, the worst had 87 ms. That catch-up was still going on when the load ended. The hosts of `start` began over four seconds.

**What limits the rate.** At 15.3 million accesses/s nothing did: that is all that 3,000 scripts offer, and each store had three to five idle cores. Every store of a group receives every
byte, here 14 per access, and the tunnel used more of its processors than the store. One group carried 4 million accesses/s without queueing. Above its network's capacity, connections stall for seconds
and agents spool, so add a group for each further 4 million.

### Groups of stores

`fleet.sh` with the scenarios `bytes-3`, `bytes-6` and `bytes-12`: eight hosts offer 98 MB/s of random bytes per group for 12 s, which saturates stores with one vCPU each. The figure is what the
agents saw confirmed in the last 9 of those seconds. Twelve machines form four groups, of which each round uses others. After each run every host checked its counts and replayed a script.

| Groups | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 1 | 62 MB/s | 73 | 63 |
| 2 | 125 (2.0 times) | 108 (**1.5**) | 144 (2.3) |
| 4 | 252 (2.0) | 267 (2.5) | 258 (1.8) |

A stream never changes its group, so the slowest group decides when a backlog is gone. Up to the last confirmation, four groups averaged 128 to 215 MB/s, two 69 to 112, and one 56 to 79.
