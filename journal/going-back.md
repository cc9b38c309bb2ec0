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

## Going back without snapshots

This section and the next two describe designs that [fork snapshots](#fork-snapshots) have replaced. They were last in commit 1944caa.

| Option | Step back at the end of three typical scripts on shared keys |
|---|---|
| Replay again with every gate | 2.57, 1.27, 12.23 s; 17.8 s in an earlier run |
| Replay again without the gates before a consistent cut (chosen) | 1.11, 1.04, 1.14 s |

The runs alternated, at a load average of about 80 on 32 cores. Gates cost little when cores are free, and seconds when each hand-off waits for the scheduler.
Dropping them is sound because a process's state depends only on its own log. The cut is lowered until every dropped gate is open within it, nobody
can observe the replay before it gets there, and a replay that falls short is discarded.

## Waiting replays

The time of a rerun grows with the script. On the run of 300 million events, whose scripts also compute, a step back at the end of one script took 3.31, 3.76 and 5.87 s at
a load average of 50 to 67, and of two scripts 3.17 to 4.70 s at 70.

| Option | Result |
|---|---|
| Fork each process at intervals | Not built. The copy needs its own channel, feeder position and children, which replay cannot duplicate |
| Keep three more replays waiting 256 accesses before the stop (chosen) | 0.24 to 0.33 s with 3 s between steps, and 0.36 to 1.74 s without a pause, at a load average of 45 to 63 |

The two versions were not run alternately. A waiting replay is the rerun above, done earlier, so it needs nothing new from replay and is sound for the same reason. It costs three
times the CPU and memory of the replay, so it is off for short replays and above 32 live processes. Without pauses, every third step waits for a replacement.
A script that computes for a minute still allows only three steps back a minute; that would need the fork.

## Several steps at once

`reverse-next 20` was twenty steps, so it used twenty checkpoints: 16.6 s at the end of a typical script. The lanes alone say where the twentieth step ends, and one move there takes 0.12 s (one run each, 10 cores).

Single steps without a pause still miss 2 s at every third: 2.22 to 2.38 s. The script has 466,000 accesses with 5 µs of its own CPU time each, so no rerun can be quicker. More checkpoints would only move the wait to a later step.

## Fork snapshots

The first guess, that replay cannot duplicate a process's channel, position and children, was wrong. `CommandClone` gives the fork a channel, the feeder's and the verifier's state is a few plain fields once no check is queued,
and the events can be opened at any index.

| Question | Options | Choice |
|---|---|---|
| What is saved together | The whole fleet; one script; one process | One script. A process's state depends only on its own log, so a step back in a fleet restores only the scripts that are past the cut. Processes alone would have to agree on who forks whom. A process that has not advanced shares its fork with the previous snapshot |
| Gates after a restore | Drop those before the cut, as before; keep them | Kept, since the rerun is short. Each process keeps its passed gates, so a snapshot stores one integer, and the player's own log of gates is gone |
| When | At fixed distances before the target; on a timer; by recorded work | By recorded work: the time between an Exit and the next Entry. `continue` has no known target. A timer fails because the feeder is 4,096 checks ahead, which is 14 s for a script that computes 10 ms per access |
| Which to keep | All; exponential | One goes if the interval that it leaves is no longer than its age. Over the budget, the one with the least such ratio goes |
| `MADV_WIPEONFORK`, `MADV_DONTFORK` | Track the ranges; ask the kernel | `smaps`, only in a process that has used such advice. It is lifted for the fork and given again to both. Probes and trials had lost those pages too |
| A vfork in progress | Copy both, sharing memory again; refuse | Refused, and tried again after 5 ms of work. An earlier snapshot serves meanwhile |

Reading the shim found two faults that a real fork never meets. A new process cleared the flag that its call had trapped, so a copy made at the call that patched its own site would have returned into the middle of the jump.
And the thread's counters live in the channel, which a fork does not copy.

With snapshots, most of a step was no longer the move. These figures are for the `family` run of `scripts/measure-going-back.sh`, or as named, on a machine with a load average of 80 to 240 on 32 cores, one run each:

| Change | Effect |
|---|---|
| Snapshots alone | Median step of 123 ms, of which the move took 30 to 40 |
| Parse the interpreter's symbols once, not three times per stop | Not measured alone; a stack then took 13 to 25 ms |
| Printing the stop read every earlier event of the process, 57% of all CPU time. Keep the texts of 1,024 accesses on either side | Median from 136 to 65 ms |
| A step back looked at the lane of every process. Bound the search by the 32 that ran last | From 417 to 74 ms in a shell script with 3,000 processes |

Snapshots took 15% of the first move, half of it to measure their memory. A process with a heap of 480 MB stepped back in a median of 126 ms. One that computes for 50 ms between accesses took a median of 11 ms and at most
677 ms, when a step crossed the wider interval behind the last few snapshots.

Alternately with release 0.1.0, on the same recordings and 32 cores. That release made 3 steps of each kind, and snapshots 100. No idle machine was available.

| Run | Load average | 0.1.0: slowest step | Snapshots: p99 of the slower kind | First stop: 0.1.0, snapshots |
|---|---|---|---|---|
| `family` | 150 | 7.6 s | 136 ms | 6.7 s, 8.3 s |
| `family` | 150 to 200 | 7.8 s | 265 ms | 8.4 s, 17.5 s |
| `ten` | 145 | 4.9 s | 136 ms | 8.1 s, 18.6 s |
| `ten` | 280 to 530 | 19.4 s | 337 ms | 20.2 s, 36.1 s |

The first stop is the price. Each pause waits for the slowest process to get a core, and each fork is followed by page faults. On `ten` it took 6.7 to 7.3 s of CPU time, where `replay --until` of the same build took 5.3 s.
Pausing only the script that is due, while the others run on, would remove the first cost, and is not built.
