# Workers

The protocol's first decisions are in [replay-scale.md](replay-scale.md#workers). This entry is about why more workers did not help.

## Problem

64 workers were slower than 16, on a run of seven seconds, and nobody had looked why. All figures below are in the default mode, on
virtual machines of two cores whose software tunnels give a round trip of 1.7 to 4.6 ms and cost 75 µs of CPU per packet. The runs
(`sites`, `paced`, `hot`) are 400 scripts on 64 stores, the same paced, and on one store. Unless a range is given, a figure is one run, and the
same command varied by 30% within ten minutes, so only large steps mean anything.

## The timeline

Each worker now logs when it reached each stage. On 64 workers and `sites`, in a replay of 16.5 s:

| Stage | Done after |
|---|---|
| Recording opened | 40 to 60 ms |
| Sandbox started | 50 to 80 ms |
| First gates | 60 to 90 ms |
| Last of the gates, from one planning thread | 1.0 to 1.5 s |
| Teardown | 5 to 15 ms more |

So every suspect was innocent: fetching, planning by the coordinator alone, gob, start and end. A compact gate encoding was planned and
dropped. But `vmstat` showed a worker idle for the first nine seconds of a 15-second replay. The load starts with a barrier, 400 `INCR`
and the `GET`s that poll it, which is a chain of 800 hand-offs between random pairs of workers, and each new pair made its TCP and TLS
handshake on that chain.

## Steps

| Change | Run; 64 workers unless stated | Before | After |
|---|---|---|---|
| Placement that keeps groups whole; a gate queue per worker instead of a barrier per batch; paced messages with delayed replies | `sites` | 21.4, 26.2 s | 16.9, 19.6 s |
| Connect to a peer when its first export arrives (together with an engine that spins less) | `sites` | 16.9 s | 13.5 s |
| | `paced` | 11.8 s | 8.0 s |
| Probe each worker's speed, weigh its share, and leave out the slowest | `paced` | 11.5, 11.8 s | 8.4 to 10.1 s |
| The worker is a batch task | `sites`, 16 workers | 21.5 s | 18.0, 19.0 s |
| | `paced`, 16 workers | 14.5 s | 13.0, 13.2 s |
| | 25 scripts, one worker | 12.7 to 13.1 s | 10.1, 10.7 s |
| Pace messages with a timerfd instead of `nanosleep` | One store, 2 million accesses, 4 workers on loopback of a busy machine | 14.4, 15.2, 22.4 s | 9.7, 11.1, 11.3 s |
| At most 16 downloads at once | `sites`, one worker, cold | 248 s | 187 to 212 s |

- **Placement.** The first version grew a share until it had its quota. With groups of six and seven scripts that cuts groups, and it
  grew along the ring in both directions, so a share was two arcs. Now the scripts form one sequence, by edges to the *recent* ones, and
  dynamic programming cuts it.
- **Stragglers.** In a ring everybody runs at the pace of the slowest. A fixed loop took 0.19 to 0.51 s on the 64 machines, and three of them
  lost 43% of their time to the hypervisor. A probe that only computes would miss the latter, so it computes and sleeps in turn. It put
  the same four machines among the last six twice in a row.
- **Batch policy.** With 25 scripts on two cores a worker was idle for 15 to 30% of the time. The guess was that woken scripts preempt the
  poller. It is the reverse: making only the scripts batch tasks gained nothing, and only the worker's threads gained it all. It also
  made one worker faster (`paced`: 131 to 159 s, then 80 to 108 s, though on quieter hosts), so it *lowers* the share of the allowed speed-up.
- **Pacing.** An idle Go runtime rounds a sleep up to a millisecond, so the first version called `nanosleep`. A goroutine in a system call
  keeps its P for a while, and three senders and the poller held all four, so nothing received counters.
- **Downloads.** A worker with 400 scripts asked for 400 chunks at once. Each was hedged to all three stores after 200 ms, some timed out, and
  the reader concluded that the pack was lost and rebuilt it.
- **The number of workers** comes from a model: the hypotenuse of the work on the most loaded worker and the critical path of a sample of the
  gates, with the measured round trip on each hand-off between workers. For `hot` it picks one worker. Forced onto four, that run
  advanced by 40,000 accesses per second for the 40 s that it was watched, a third of one worker's rate.

## What failed

| Idea | Result |
|---|---|
| 4 ms between counter messages instead of 0.7 | No change (10.0 and 10.1 s; 11.8 and 11.5 s) |
| One single-core worker per core, to avoid interrupts between cores | No change on 16 machines (13.0, 14.2 s against 12.6, 13.3 s). One such worker per machine was slower on 64 |
| Two pollers on two cores | 13.1 and 15.6 s against 12.7 to 13.1 s |
| Idle loops that keep the virtual cores awake | At most 13% stolen time instead of 43%, and about a fifth more accesses per second on `paced`, but `sites` stayed at 14.4 s. Not worth the power |
| A penalty for divisions that cut a group, since a group may be idle in the sample | 22.7 and 23.7 s against 19.8 to 22.7 s |
| Reporting an idle worker after 250 ms instead of 50 | The barrier took as long, and `--until` would stop later |

Replaying a neighbor's scripts twice, as ghost cells do in a stencil, was considered and not built: a path then crosses the network half
as often for twice the work, which half as many workers achieve too.

## Two sets of measurements

Before the batch policy and the timerfd, one worker took 211 s (187 to 212) for `sites` and 137 s (131 to 159) for `paced`, and the shares
on 4, 16 and 64 workers were 87, 58 and 76%, and 86, 62 and 27%. Afterwards, on other machines, every time was shorter, but that of one
worker most, so the shares in the manual are lower. The allowed speed-up of 21.5 on 64 workers was thus met only against the slower baseline.

The sequencer was run again with the later build: 95 and 37 s for `sites` on 4 and 16 workers, and 57 and 36 s for `paced`. Its machines were
planning other replays during the first of these, three replays ran at once, and there was no time for 64 workers. The manual therefore has
the earlier figures, in which it ties on four workers: with 100 scripts each, a worker has other work while a round trip is under way.

## What remains

- The barrier costs 1.6 to 2.4 s on any number of workers above one. It is the graph's: 800 network delays.
- A group cannot be split without putting the network on its hot keys. So 64 groups balance badly over 40 to 64 unequal machines.
- The machines share hosts. The same replay on one worker was up to a third faster when the others were idle, and the allowed speed-up assumes
  that it is not.
- With hot keys and scripts that stop at gates, no design beats one network delay per crossing of the critical path.

## Bugs found by the review

- Workers open a recording by its ID, and a run name took precedence over an ID. A run *named* like another's recording was replayed in its
  stead, and reported as reproduced. Any host that records could arrange that.
- Exports were sorted within a batch only, with a comment that this delays a counter at worst. If the process stops at a gap below the higher
  value, the lower one is never sent, and the coordinator waits for ever, since the snapshots show that gate as open.
- A revoked worker was still trusted by the command.
- The old fault tests blocked the trace to hold the replay. Workers buffer 32 MB of it, so they had finished before the fault. The new ones
  strike after 300 messages between workers, and each script ends with a program that no worker has fetched yet.

A second review found these:

- `--until` stopped the other workers only if a process on the access's own worker was held. If its script ended there, the rest ran to the end.
- A worker accepted every batch of gates at once, so the session's throttle bounded nothing. The reply to a batch now waits for the session.
- The status line showed nothing while a recording was sealed, fetched and repacked, which is the longest step of a cold replay. The notice
  about unused workers was appended to it.

## The slow replay with 6,703 processes

The fault check's run took 148 s on three workers and 21 s locally, and its forks were blamed. That was wrong. Three shell loops with 1,812
processes took 1.4 s on 10 cores and 3.4 to 3.5 s on two, locally and on a worker alike.

Every process of that load talks to one witness, in an unknown protocol, so the timing rules order all of them: it is a hot key. A shorter
run (4.2 million accesses, 1,841 processes) has 508,636 inferred edges. On loopback, one run each:

| Where | Time, s |
|---|---|
| Locally, on 8 and on 2 cores | 5.4 and 8.9 |
| One worker of 2 cores | 8.2 |
| Three workers, of which the command chooses one | 10.7 |
| Three workers, `--all-workers` | 17.2 |
| The same with `--no-inferred` | 3.1 |

Its longest path crosses between three workers 36,232 times. For 16 million accesses that is 138,000 network delays of about 1 ms, which is the
148 s. The check passes `--all-workers` on purpose.

## Hand-offs on a fast network

On loopback, four workers of two cores replayed 100 scripts on one store no faster than one. Half of their time was idle, and a hand-off
between workers took about 370 µs: it wakes the sender's thread, the receiver's, its poller and the script. Seconds for 650,000 accesses:

| Variant | Runs | Workers' CPU time |
|---|---|---|
| Before | 3.91, 3.78, 4.41 | 11 |
| No pacing | 3.67, 3.43, 4.02 | 9.3 |
| The poller yields to the sender's goroutine before it sleeps | 3.37, 3.46, 3.62 | 9.8 |
| **Both** | 2.94, 3.20, 3.23 | 8.2 |
| No pacing, and it yields after each exported counter | 2.84, 3.11, 2.90 | 8.1 |
| No pacing, and it polls and yields for 1 ms before it sleeps | 3.09, 3.30, 3.06 | 11 |

The yield after each counter would be costly for a poller that is locked to a reserved core. Pacing stays from a round trip of 1 ms, where it was
measured. Idle loops on all cores (15.0 s against 9.7 for the whole run) and dropping the batch policy (9.9) did not help. The next step would be
a poller that writes and reads the sockets itself.

On an idle 32-core machine, with shorter runs on loopback (`sites` with `-requests 6000`, `hot` with `-requests 1500`) and the two builds alternating three times, both
changes took `hot` on four workers from 6.90–7.04 s to 5.42–5.90, and `sites` from 6.00–6.08 s to 5.68–6.05.

With 16 stores, four workers of two cores took 5.1 to 5.2 s and one worker with the same eight cores 4.6 to 4.8 s, so distribution costs a tenth.
Eight workers of one core took 5.5 s.

## Release 0.1.0

`experiments/sequencer` runs the same engine with all gates in one process; its times leave out planning and start-up. These figures are
from other recordings of the same runs, and from a build whose workers were about a tenth slower, so each has `replay` of that build beside it.

| Run | Workers | Sequencer, in s | `replay --workers`, in s |
|---|---|---|---|
| `sites` | 4 | 59, one run | 61 (59–65) |
| | 16 | 21 (19–24) | 23 (20–23) |
| | 64 | 26 (24–27) | 12.7 (12.7–12.9) |
| `paced` | 4 | 40, one run | 40 (38–43) |
| | 16 | 47 (45–52) | 13.7 (13.2–14.0) |
| | 64 | 33, one run | 7.8 (7.8–9.6) |
| `hot` | 4 | Stopped after 430 s, planning included | 136 (115–146) |

## Running ahead by epochs

Workers that ran ahead sent *committed* counters, so every crossing of the critical path still waited for the network, and hot keys gained nothing.

| Option | Verdict |
|---|---|
| Send verified counters instead | Ten times faster in a prototype, but it checks only direct predecessors, and so can show what follows a divergence |
| Workers report the last prefix of the order log that they have verified, and the command releases the least | Sound. But a gap stops everything at its prefix, `--until` and the trace need the gates anyway, and each worker needs the prefixes' bounds |
| **Workers have no gates, and the command passes them as reports arrive** | The same results as a local replay, by construction. A batch of the plan is the epoch, and bounds the gates in memory |

The fear was the command's work for each event. But an event's key is twice its access plus its phase, so all events of a process without threads are one range of keys, and the command
works only at gates. `hot` with 21 million accesses took 2.7 s on 60 workers, start-up included.

A test found that output of different scripts came in the order of a map. It is now released as its call is committed, and a worker reports an Entry only after the output before it.

A worker cannot halt at a divergence, since an earlier one may be on the same worker. Nor can the command stop reading from one that is far ahead, since it may have the script that all
wait for. So it pauses single processes: those with uncommitted calls, which are never the end of a chain of waits.

On 64 workers and `sites`, with gates, the command often chose 31 workers and took 11.9 to 13.9 s, where all took 11.1 to 11.2. The guess was that a short probe exaggerates the
differences between workers. With the square root of each relative speed it chose all 64, divided them worse, and took 12.3 to 13.2 s, so that was dropped.

## A lost worker

Its scripts have to run from their start, and with gates all others wait for them. Moving only those scripts would need new gates and exports on running workers, and a second
job on each. So the command starts again without the worker, and drops as many events of each process and bytes of each stream as it has shown. That is the same code in both modes. It
costs up to one more replay, where moving only the lost scripts would cost about one worker's share with `--run-ahead`.
