# Replay at scale

## Problem

With a gate for every two to four accesses, the first engine woke a script for almost every hand-off. On a real recording of 400
scripts on Zipf keys, the longest path has 15,000 hand-offs per million accesses, and the graph allows only 19 scripts to run at a
time (3 million accesses, start-up included). Spinning hid the cost while scripts had cores of their own, and collapsed otherwise:
ten scripts with 750,000 accesses took 23 s on a machine with a load average of 80.

The roofline is the scripts' own CPU time. 150 million accesses of 5 µs are 750 core-seconds, or 23 s on 32 cores; one script's
share is 1.9 s.

## Steps

"Loaded" figures are single runs on 32 cores shared with other work, so only large ratios mean anything. "Quiet" ones are medians
of three, with the old and the new version alternating on an idle machine.

| Change | Workload | Before | After | Machine |
|---|---|---|---|---|
| Scripts run ahead, the verifier waits at the gates, and gates are streamed | 10 scripts, 0.75 M accesses | 23.2 s | 3.6 s | loaded |
| Gates move to the committer | 400 scripts, 3 M | 20.6 s | 4.0 s | loaded |
| No vector clocks if all scripts run | 400 scripts, 30 M; CPU time of `reprise` | 133 s | 76 s | loaded |
| Huge pages for the vector clocks (with the committer) | 10 scripts, 3.75 M; CPU time | 19.3 s | 15.2 s | loaded |
| All of these | 10 scripts, 0.375 M | 1.83 s | 0.65 s | quiet |
| | Five such replays at once | 4.68 s | 0.94 s | quiet |
| | 400 scripts, 3 M | 4.68 s | 1.80 s | quiet |
| | 10 Python scripts, 3.75 M | 5.75 s | 1.69 s | quiet |
| Only the plan's changes (scripts stop at gates) | 10 scripts, 0.375 M | 1.83 s | 1.25 s | quiet |
| | 400 scripts, 3 M | 4.68 s | 4.68 s | quiet |

A two-script replay took 80 ms before and after, so start-up was left alone.

## Why running ahead keeps the promises

Every answer that a script gets comes from its own log, and the sandbox lets nothing out. So when it computes cannot change what it
computes, and a gate can only ever order what is observed: output, the trace, counters and divergences. All four wait for the gate.
A divergence is queued like an event, so a script that differs behind a gate that never opens reports the gap that closed it, as in
lockstep. A fork, an exec, a gap and the end wait until everything before them has taken effect.

What it gives up is that the script's memory is that of the moment. The debugger needs that for `pdb`, and edited sources need each
call to choose its answer, so both stay in lockstep. Live replay does too, although it would not have to.

It also means that the trace is the order of commits, not of the scripts' instructions. The requirements say that replay gates each
process until its causal predecessors have run, and the command-line contract that the trace is the order in which calls ran. So running
ahead, which was the default at first, is the switch `--run-ahead`. The other figures in this entry were taken with it.

## What failed when running ahead

- **More pollers.** The first run-ahead version checked gates in the verifier, on one of eight pollers. A chain of hand-offs then
  needs all eight on their cores at once, while 400 scripts compete for them. With 1, 2, 4 and 8 pollers, 3 million accesses took 5.8,
  8.8, 12.5 and 20.6 s on the loaded machine. One poller was limited by its own work, at about 1 µs per access. Hence the split:
  comparing is parallel and ignores gates, and committing is a loop that whichever poller has news runs.
- **Dropping every implied gate.** For 400 scripts that takes 25 passes with vector clocks, and was 22% of all CPU time, to save gates
  that cost the committer nanoseconds. It is still used where order passes through stand-ins.
- **A stall timer on the wall clock.** Reading the code showed that a pager that blocks the output for 20 s could be reported as a
  script that makes no call, and would let the workers' leases expire.

## The default mode

With scripts that stop at gates, ten scripts of the full run took 23 to 32 s on a busy machine and five such replays 82 s. This
part is about that mode. Rates are thousands of accesses per second (k/s).

### Roofline

From a twentieth of the run (7.5 million accesses), scaled to 150 million:

| | 10 scripts | 400 scripts |
|---|---|---|
| Accesses; the scripts' CPU time | 3.75 M; 19 s | 150 M; 750 s |
| Gates after transitive reduction | 1.05 M | 43 M |
| Accesses between two stops of a script | 9.5 | 7.6 |
| Longest path, at 5 µs per access | 0.95 M; 4.8 s | 5.5 M; 28 s |
| Hand-offs on a path, at most | 144,000 | 2.2 M |
| Those at 1 µs (spinning); at 38 µs (futex, idle core) | 0.1 s; 5.5 s | 2 s; 84 s |
| Planning, on one thread beside the replay | 6.5 s | 18 s |

So ten scripts cannot take less than 5 s, and only if no hand-off wakes a core. A chain of writes to one key needs no script at all:
each already waits inside its `send`, so its Entry is verified as soon as the gate opens.

A C program measured what a hand-off to one of 15 processes on another core costs in this virtual machine (busy host, two runs):

| The target core | Cost to the waker, µs | Latency, µs |
|---|---|---|
| Idle; futex | 12–14 | 36–39 |
| Runs a yielding loop; futex | 13–16 | 27–29 |
| The loop is `SCHED_IDLE`; futex | 21–23 | 50–52 |
| **The loop, and the sleepers are `SCHED_BATCH`; futex** | 4.5–6 | 9–12 |
| All 15 yield in turn | 0 | 25–31 |

The wrong guess was that the halted core is the cost. Most of it is the interrupt, which a wake-up also sends to preempt a running task.
A batch task does not preempt, so nothing is sent, and the loop's next `sched_yield` finds it.

An event simulation of the 400 scripts' plan (hand-off 2 µs, wake-up 3, switch 3) gave 5,430 k/s with unlimited cores. On 24 it gave
3,880 with one run queue and 2,420 with each script fixed to a core. Running the script that is earliest in the graph first changed
neither by 0.5%, so **priorities were not built**.

### Layouts

Single runs on an idle 32-core machine, of a build with a switch for each choice; 17 million accesses, 2 s after the start.

| 400 scripts | Pollers + script cores | k/s |
|---|---|---|
| Shared cores, pollers spin 200 µs (as before) | 8 | 867 |
| Shared cores, nothing spins | 8 | 990 |
| Pinned, batch policy | 4 + 24 | 1,581 |
| and an idle loop on each core | 4 + 24 | 1,797 |
| Pinned, all scripts yield in turn | 4 + 24 | 1,799 |
| Idle loops; fixed core, and moved to the idlest at each wake-up | 3 + 12 | 1,325 and 1,539 |
| | 5 + 20 | 1,814 and **2,151** |
| | 6 + 24 | 1,839 and 2,027 |
| | 7 + 21 | 1,740 and 2,034 |

| 10 scripts | | k/s |
|---|---|---|
| Shared cores, futex | 1 | 208 |
| Shared cores, spinning | 1 | 408 |
| Pinned, yielding | 1 + 5 | 503 |
| | 1 + 10 | **700** |
| | 2 + 10 | 691 |

Ten scripts are at their longest path. With 400, script cores are idle 40% of the time and pollers work 65% of it, about 14 µs for each
stop, mostly in cache misses and the wake-up call. A hand-off queues at two pollers, and more pollers mean smaller groups of cores to
choose from.

On 16 cores of a busy machine, yielding beat idle loops for ten scripts on 1 to 5 cores (174, 284, 366 and 513 against 156, 268, 337 and
476) and lost for 400 on 11 (812 against 1,000). Hence the limit of three spinning scripts per core.

### Deciding when to reserve

Pinned threads wait for whole time slices if another program wants their core: next to 8 busy loops on 16 cores, 40 scripts ran at
80 k/s on 14 reserved cores, at 270 on 10 and at 600 on 7. The kernel moves other tasks away by itself as long as some core has idle
time, so the policy reads `/proc/stat` ten times a second, starts large, and shrinks by a quarter while the unreserved cores have none.
It cannot see a hypervisor or a pinned program, so it also gives up, with backoff, if the reservation is no faster. Replays would pick
the same cores, so they lock a byte per core in one file, and divide the cores by their number.

Two alternating runs each, 16 cores, a twentieth of the run, whole commands:

| | Before | After |
|---|---|---|
| Five replays of ten scripts | 3.17, 3.30 s | 1.21, 1.20 s |
| Ten scripts beside 8 busy loops | 1.50, 1.44 s | 0.66, 0.69 s |
| beside 16 (no reservation; spinning stops) | 3.59, 3.47 s | 1.43, 1.32 s |
| beside 32 | 7.08, 5.93 s | 1.61, 1.63 s |
| Ten scripts on 2 cores | 1.50, 1.55 s | 1.33, 1.45 s |
| Ten of 20 Python scripts | 0.64, 0.60 s | 0.56, 0.58 s |
| Three shell loops, 5,400 processes | 3.11, 3.23, 3.08 s | 3.10, 2.99, 2.88 s |

The shell loops first got a tenth *slower*: their stalls at each fork triggered a reservation, and children inherit one core. Those
stalls are no longer counted.

### Planning

Full-size order log, 228 million instructions and 555,000 slots; the variants ran side by side on a busy machine.

| Change | 10 scripts | 400 scripts |
|---|---|---|
| Before | 6.5 s | 18 s (a direct-mapped table of 3 MB; maps before that) |
| Slots loaded 1,024 instructions at a time, not 64; only used columns joined | 5.2 s | |
| The join unrolled | 4.7 s | |
| A matrix of 640 KB for repeated waits | | 9.9 s |

A third of what is left is cache misses on the slots. The plan of all scripts ran 1.5 GB ahead of the replay, and is now throttled.

### Result

The full run (150 million accesses) on an idle 32-core machine, with `scripts/measure-replay.sh`. The variant publishes an Entry before
the events after it are fed, and loads a waiting script's next 16 events into the cache. The two alternated, and the variant was dropped.

| | As committed | Variant | Roofline |
|---|---|---|---|
| First access | 0.24, 0.26, 0.20 s | 0.23, 0.23, 0.24 s | |
| 10 scripts | 5.28, 5.32, 5.17 s | 5.20, 5.13, 5.25 s | 4.8 s |
| Five at once | 10.1, 10.2, 9.2 s | 9.7, 9.3, 9.3 s | |
| 400 scripts | 78.1, 75.1, 73.5 s | 75.0, 80.0, 69.9 s | 39 s on 24 cores, 28 s on any number |

The trace of all scripts of the twentieth (15 million lines, 5.5 million edges) has no violation.

The sequencer gets the same reserved cores, and can now poll its sockets, since one that sleeps pays the wake-ups that replay no longer
does. On 16 cores of a busy host and the twentieth, one run each: 26.6 s sleeping and 13.1 s polling, without start-up, against 8.4 s for
the whole `replay` command. Five times the polling sequencer would be faster than the simulation allows on those cores.

### What failed

- **Loading each slot 16 instructions early, inside the main loop**: 8 to 9 s. A load blocks retirement, and Go has no prefetch.
- **Leaving placement within the script cores to the kernel**: 761 k/s against 1,000 (400 scripts), and 326 against 513 (10).
- **An idle loop at normal priority**: 849 against 1,000.
- **A poller on the same core as its scripts**: 127 k/s on one core and 167 on two, no better than shared cores (175 on two).
- **Batch policy, or waking the poller only when a script blocks, on shared cores**: no gain on 2 or 16 cores.
- **Rings of 16 KB instead of 128**, and **`GOMAXPROCS` matched to the unreserved cores**: within the noise.
- **Batch policy for the poller of a local replay on 2 cores**, which workers use: from 27% slower to 16% faster in six pairs of runs.
- Dropping implied gates for all scripts (97 M to 43 M) was not tried again: an open gate costs one load, and the stops are the same.

## Workers

- **Counters are pushed at named values.** Sending every change would be a message per access, and asking when blocked would cost a
  round trip instead of one way. The coordinator reads the values off the gates and sends them to the worker that owns the counter.
- **The trace is merged by receipts, not by gates.** Merging by the plan would make any trace pass the check. A worker notes, in its
  own stream, how long the sender's stream was when a counter left.
- **The end is found from stale snapshots.** If every waiting process waits for a value above the awaited one's snapshot, none can be
  the first to move. That needs no rounds and no count of messages in flight.
- **A lost worker is an error**, not a restart elsewhere: its scripts' output has been shown, and a rerun costs seconds.
- **64 workers were slower than 16** at first (6.9 s against 4.7 s for 6.5 million accesses); [Workers](workers.md) has the causes.

## Not done

- With hot keys that all scripts share, workers are bound by network latency. They could exchange how far each script is *verified*,
  which no gate delays, and each evaluate all gates locally. That needs the whole plan on every worker, and commits on different
  workers would no longer happen in causal order, so the trace would be a reconstruction.
- A subset's plan is one sequential pass over the whole order log, about as long as the longest path of ten scripts at full size.

## Release 0.1.0 against the first working build

On a run a twenty-fifth as long (`bin/load -processes 400 -requests 8930 -keys 100000 -cpu 5us -fail`), alternating with the `baseline` commit, 91ac98b, which recorded its own:

| | `baseline` | 0.1.0 |
|---|---|---|
| `ten` | 0.97 s (0.95–0.97) | 0.41 s (0.39–0.42) |
| `five` | 2.40 s (2.30–2.54) | 0.84 s (0.79–0.84) |
| `all` | 9.6 s (9.5–10.5) | 5.0 s (4.9–5.1) |

Before the stores had published, an earlier build took up to 54 s for ten scripts of the typical run, shortly after heavy use of the machine.

## Release 0.1.0 against a central sequencer

`experiments/sequencer` runs the same engine under a process that holds all gates. It has a fully reduced
plan, batches both directions over loopback TCP, and needs no round trip for an access without a closed gate. Its times leave out
planning and start-up.

| All 400 scripts | Name in the script | The typical run | Ratio | The shorter run, 16 busy cores | Ratio |
|---|---|---|---|---|---|
| `reprise replay` | `all` | 123 s | | 8.4 s | |
| Sequencer that polls its sockets, on two further cores | `polling-sequencer` | 271 s | **2.2** | 13.1 s | **1.6** |
| Sequencer that sleeps on them | `sequencer` | Not measured | | 26.6 s | **3.2** |

Each sequencer figure is one run. The target of 5 times is **missed** on one machine; [across machines](workers.md#release-010) the ratio depends on the graph.
