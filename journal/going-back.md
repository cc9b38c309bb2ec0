# Stopping and going back

## Problem

The prompt and the page need consistent stops of a whole fleet, breakpoints over several processes, and a step back in 2 s for a typical script
of 750,000 events.

## Stops

The player only holds processes back; the replay's gates do the rest, so a stop cannot be inconsistent. The target stops before its access and the others
at its recorded time. If the target then waits on a held process, the player follows the gates and releases that one just far enough.

Breakpoints are searched for in the recording, not tested during the replay. The replay's feeder runs ahead of the script and sees raw events, without
peers or keys, and a search gives reverse-continue and conjunctions at no further cost. For a conjunction, each process is pinned before its first match;
when a gate needs a pinned process to pass its pin, that match is discarded.

The first version took "ahead" to mean a later recorded time. It skipped a breakpoint on a write that was sent first but took effect second, since an inferred
edge held it past its own time. "Ahead" now means not yet entered and not yet reported.

## Going back

| Option | Step back at the end of three typical scripts on shared keys |
|---|---|
| Replay again with every gate | 2.57, 1.27, 12.23 s; 17.8 s in an earlier run |
| Replay again without the gates before a consistent cut (chosen) | 1.11, 1.04, 1.14 s |
| Checkpoints by fork | Not built: one script steps back in 0.8 to 1.0 s without them |

The runs alternated, at a load average of about 80 on 32 cores. Gates cost little when cores are free, and seconds when each hand-off waits for the scheduler.
Dropping them is sound because a process's state depends only on its own log. The cut is lowered until every dropped gate is open within it, nobody
can observe the replay before it gets there, and a replay that falls short is discarded.

The time grows with the script: one that computes for a minute needs a minute for each step back. That would call for checkpoints.
