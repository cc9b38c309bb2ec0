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

## What failed

- **More pollers.** The first run-ahead version checked gates in the verifier, on one of eight pollers. A chain of hand-offs then
  needs all eight on their cores at once, while 400 scripts compete for them. With 1, 2, 4 and 8 pollers, 3 million accesses took 5.8,
  8.8, 12.5 and 20.6 s on the loaded machine. One poller was limited by its own work, at about 1 µs per access. Hence the split:
  comparing is parallel and ignores gates, and committing is a loop that whichever poller has news runs.
- **Dropping every implied gate.** For 400 scripts that takes 25 passes with vector clocks, and was 22% of all CPU time, to save gates
  that cost the committer nanoseconds. It is still used where order passes through stand-ins.
- **A stall timer on the wall clock.** Reading the code showed that a pager that blocks the output for 20 s could be reported as a
  script that makes no call, and would let the workers' leases expire.

## Workers

- **Counters are pushed at named values.** Sending every change would be a message per access, and asking when blocked would cost a
  round trip instead of one way. The coordinator reads the values off the gates and sends them to the worker that owns the counter.
- **The trace is merged by receipts, not by gates.** Merging by the plan would make any trace pass the check. A worker notes, in its
  own stream, how long the sender's stream was when a counter left.
- **The end is found from stale snapshots.** If every waiting process waits for a value above the awaited one's snapshot, none can be
  the first to move. That needs no rounds and no count of messages in flight.
- **A lost worker is an error**, not a restart elsewhere: its scripts' output has been shown, and a rerun costs seconds.
- **64 workers were slower than 16** (6.9 s against 4.7 s for 6.5 million accesses). The guess had been that hand-offs over the
  network would be the only limit, but about 630 of them explain only a second or so. It was not profiled.

## Not done

- With hot keys that all scripts share, workers are bound by network latency. They could exchange how far each script is *verified*,
  which no gate delays, and each evaluate all gates locally. That needs the whole plan on every worker, and commits on different
  workers would no longer happen in causal order, so the trace would be a reconstruction.
- A subset's plan is one sequential pass over the whole order log, which bounds a replay of ten scripts at full size.
