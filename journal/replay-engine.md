# The replay engine without reserved cores

## Problem

A gated replay of 400 scripts used three to four times the scripts' own CPU time. Go spent 4.5 µs per access and several MB per process, short
processes replayed at half their native speed, and a replay kept most cores of the machine spinning by default.

The roofline is the scripts' own time, 5 µs per access in the C load. A gated script also stops every eight accesses, and a stop is at least two
context switches.

Unless stated, `c` is 400 scripts with 2.5 million accesses, `py` is 40 Python scripts with 1.7 million, and `forks` is four shells that each run
`/bin/true` 1,000 times. The machines are virtual and share their hosts; the same command varied by a fifth.

## Two defects

- The watchdog listed all processes of the sandbox for each slow one. It now keeps the listing, and reads the status of each process about once.
- Every replay decoded and printed all rejected cycles. It reports their number and ten of them.

## Events

A block became 4,096 new events of 112 bytes, and a process held about five blocks, some of them twice. Three designs were considered:

| Design | Verdict |
|---|---|
| Reuse the decoder's memory for a whole block | Buffers would have lifetimes too, and mappings, edits and output keep them. 458 KB are also cold by the time they are used |
| Compare encoded records byte for byte | Comparison has rules for padding and addresses, and the descriptor table needs every event |
| **Keep the block encoded, and decode 16 events at a time into reused chunks** | Buffers stay immutable and garbage-collected. Only the structs are reused, and a chunk is free when the checks that were queued for it have run |

| Step; `c` with `--run-ahead`, one run each | Go's CPU time, s | Peak memory, MB |
|---|---|---|
| Before; 4 busy cores | 8.2 | 1,681 |
| Chunks | 5.4 | 927 |
| The feeder is 4,096, 1,024 and 512 checks ahead; 8 cores | 7.4–8.1, 6.4–8.1, 5.3 | 930, 740, 667 |
| Payload references are inlined as events are decoded; two blocks in memory instead of three | 5.7–5.8 | 515 |

The last step was a miss of the first: nearly every program's first block has a reference, so that block was still decoded whole. The faults on those new
pages, and their TLB shootdowns, were half of Go's time in a short replay. On 32 cores, 4,096 checks were no faster than 1,024 (2.44–2.56 s against 2.34–2.57).

The shim still stores its head after each record, but without the locked instruction. Publishing only when it blocks was rejected: the watchdog
would take a long computation after an unpublished call for a stall, and a crash would lose the calls before it.

## Scheduling

A reservation made wake-ups cheap by keeping the target core busy. The other way is not to cross cores: the poller wakes the script on its own core and
sleeps. [The earlier entry](replay-scale.md#what-failed) found that no better than shared cores, but there each script belonged to one poller. Three things differ:

- A process at a closed gate belongs to nobody. It is on the list of the counter that it waits for, and any free poller takes it. That also ends the scan of
  all waiting processes, which was 18% of all CPU time on 4 cores.
- While a script runs, its poller cannot verify it. Idle pollers do, if somebody waits for one of those calls. They exist exactly when latency matters.
- A poller takes the core that the kernel has given it, and lets go every 20 ms. Replays need no agreement with each other, and nothing reads `/proc/stat`.

An idle machine of 32 cores; 400 scripts with 7.5 million accesses, and ten of 20 Python scripts; three runs, alternating. Both sides have the chunks. The
reservation is commit 9808671.

| Variant | 400 scripts, s | Their CPU time, s | Ten scripts, s | Ten Python scripts, s |
|---|---|---|---|---|
| Reserved cores | 5.09–5.31 | 125–130 | 0.56–0.60 | 0.64–0.69 |
| 32 pollers that search for 0.1 ms | 4.30–4.69 | 106–116 | 0.77–0.85 | 0.96–1.02 |
| 28 pollers | 4.25–4.39 | 99–103 | | |
| **28 pollers that search for 1 ms** | 4.27–4.36 | 101–104 | 0.63–0.68 | 0.83–0.92 |
| The same, and idle pollers verify nothing | 4.97–5.15 | 117–122 | | |
| The same, and no preference for the script's last core | 4.15–4.41 | 98–104 | | |

The reservation loses for 400 scripts and gains 1.15 and 1.3 times for ten. The bar for keeping it was 1.5, so it is deleted, with the shim's spinning.
The preference for the last core shows nothing here, and gained 3 to 7% on 8 cores, where the ready queue is longer.

### What bounds it

On 4 cores a stop costs about 27 µs in the kernel, most of it in the two switches, with interrupts disabled. Go's own time is twice that of running ahead, all of it in
cache misses: each stop resumes another process. Moving each ring's start when it is empty, and lending a parked process's queues to the next one, took Go's
user time from 8.7 to 6.9 s, which hardly showed in the wall time. So gated replay stays near three times the scripts' own CPU time, and the target of two is missed.

### Busy machines

Beside eight busy loops on 8 cores, 400 scripts took 14.6 s instead of 22.7, but ten Python scripts took 4.8 s instead of 2.8. The first guess was the search, which uses
up the poller's share. Ending it after a preemption left 5.0 s. The cause is the pinning: a pinned script waits for the whole time slice of its neighbor, and with ten scripts all
others soon wait for it. So searches measure how much of their time they lose. Above a quarter, nothing searches for a while, and scripts are pinned only if there are four per core.

The first version took 40 ms of all searches together as a sample, and then held for a second. With 28 pollers that is shorter than one garbage collection. On 32 idle cores 100 Python scripts
took 4.0–4.9 s, against 2.9–3.1 for release 0.1.0, and 400 C scripts gained nothing. A sample now spans 0.1 s, and the hold doubles from that: 3.2–4.2 s against 3.4–4.0, and 4.6–5.3 s against
5.7–6.7. The rows for 4 cores and the busy machine in the manual were measured before this change.

## Short processes

A fork, an exec and an exit each waited until all earlier calls had taken effect, and an exec blocked the poller until the template had forked. With `--run-ahead`, a child now
starts early, and its queue begins with an entry that waits for the fork. `forks` went from 3.0–3.5 s to 2.0–2.2; natively it takes 1.4.

Gated, it is unchanged at 3.0–3.6 s. Each child really has to follow the previous one there. The sandbox's processes alone take 1.4 times the native CPU time, since an exec is
an exit and a fork, and the program is mapped by separate calls.

## Mistakes in measuring

Two builds with different index versions evict each other's index from a shared cache. The first alternating runs thus included an index build each.
