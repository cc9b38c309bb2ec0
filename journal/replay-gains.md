# Chain clocks, running ahead by default, and idle pollers

**Problem.** In the typical run, ten scripts took 172 s and 753 core-seconds with the index cached, and 86 s and 641 with `--run-ahead`. The limit is 5 to 8 s.
A profile of a compressed run showed where the rest goes: one pass over the whole order log for each 16 *processes*, stops at gates, and pollers that spin.

## Each change alone

@TABLE@

## Chain clocks

A column of a clock now holds a chain of entries, of which each precedes the next, so the successive children of a shell share one. A pass has 16 chains.

| When no chain is free | Result |
|---|---|
| The prototype: give the entry to the next pass, and try this pass again at the process's next entry | It needs a list of the entries for each pass. A process can then end several chains, so nothing bounds the number of passes |
| Ten scripts for each pass, divided beforehand | The passes run in parallel, but the order log has to know the scripts. The periods already run in parallel |
| **The process moves to the next pass for good** | Chosen. Two numbers for each process, and each pass keeps at least 16 processes, so there are never more passes than before |

A pass that is added in the middle of the log is exact, since its columns are empty until then. A test compares the vector clocks that the gates give with the true ones, on logs whose width grows.
`BuildPlan` keeps one column for each process: it bounds its memory by running few passes at once.

The pass over the order log needed nothing more. Since the index has periods, it runs on four to eight of them at once, fetches each in one request, and overlaps the replay.

## Running ahead as the default

It had been an option for large runs, and two things were unbounded.

- A process could be 4,096 events ahead, whatever their size, and the queue kept each write's bytes until its entry was reused. It now stops at 256 KiB of output.
- Scripts that a gap blocks were freed only if they had stopped at a gate. One that had run ahead stayed loaded, and so did every later one.

One gap also took effect early: that of a `sendfile` to the output cancelled a write whose Entry was still queued.

## Idle pollers

Six scripts with 0.6 million accesses and `--run-ahead=false`, on 4 cores of a busy machine. Two executions each, alternating.

| An idle poller searches for | Wall time, s | Core-seconds |
|---|---|---|
| 1 ms, as before | 9.3, 9.3 | 19.6, 19.9 |
| **50 µs, and one at a time for 1 ms** | 8.5, 9.0 | 17.6, 18.5 |
| 200 µs | 9.1, 8.2 | 17.5, 15.9 |
| 50 µs | 8.8, 8.1 | 15.9, 14.9 |

The last row is best here. It was not chosen, because the long searches are also how a replay notices [contended cores](replay-engine.md), and because on 32 idle cores a search of 0.1 ms had made ten scripts
a quarter slower. Neither was measured again.

## A child costs little more than its own time

The guess was 12.5 ms of overhead for each child, against 9.2 ms of its own. A shell with 864 children takes 18 ms for each. Of the samples, 53% are in the child's code, 28% in its kernel, 2% in the shim and 17% in the engine.
The kernel's share is page faults, `mmap` and `fork`, which a native start also pays. No address of the child has over 1.3%, so no instruction traps. The engine's largest parts for ten scripts are
the payloads that are stored by hash and the garbage collector, at 2% each. Nothing was changed: only not running the children would gain much, and they would then not be verified.
