# Chain clocks, running ahead by default, and idle pollers

**Problem.** In the typical run, ten scripts took 172 s and 753 core-seconds with the index cached, and 86 s and 641 with `--run-ahead`. The limit is 5 to 8 s.
A profile of a compressed run showed where the rest goes: one pass over the whole order log for each 16 *processes*, stops at gates, and pollers that spin.

## Each change alone

Ten scripts with 984 processes and 0.94 million accesses, of a mixed run with 6,311 processes and 7.1 million (`--hosts 3 --duration 130 --speedup 12 --rate 30`). The recording was imported and its index cached.
Three executions each, alternating, on 4 cores of a busy machine. Every output equalled the original.

| Build | Mode | Wall time, s | Core-seconds | Peak of the command, MB |
|---|---|---|---|---|
| 0.4.0 | Running ahead | 10.0 (9.8–10.6) | 36.9 | 613 |
| With chain clocks | Running ahead | 9.1 (7.7–9.2) | 33.3 | 223 |
| With chain clocks | Stopping at gates | 18.1 (17.7–18.4) | 44.5 | 208 |
| Also with the index in periods | Running ahead, the default | 8.6 (8.6–9.1) | 31.1 | 235 |

So chain clocks gain 1.1 times and two thirds of the memory here, and more in a larger run, whose order log is longer. The default gains 2.0 times. The scripts' own code is now 63% of the samples, and the plan 0.6%.
Twenty minutes into the typical run on separate machines, ten scripts took 7.7 s, 35 core-seconds and 593 MB from an empty cache.

The build ID was read from a section, which the released binary lacks. Each command then chose a random one, and never reused what the debugger had cached. Its gain was not timed.

In a run of 80,006 processes, a warm replay of two tiny scripts takes 0.65 to 0.7 s. About 3% of that is the engine. The rest decodes the manifest, the pack's table and the index's metadata, and collects their garbage.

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

Six of those scripts, without children, with `--run-ahead=false`, on 4 cores of a busy machine. Two executions each, alternating.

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
