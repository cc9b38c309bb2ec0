# Planning a subset without the order of the whole run

**Problem.** In [the typical run](time-typical-run.md) a replay of two scripts fetched 630 MB. An exact plan passes over the order log of every period in which two selected processes have an event,
and that log has about 3 bytes for each access of the run: 208 million accesses explain all of the 630 MB. The fleet-wide run would need 4 GB.

## Options

| Design | Reads | Why not |
|---|---|---|
| The exact gates of every pair of processes, stored | Only the selection's | Quadratic in the processes that meet on a hot key. Not built |
| A store projects the log for the reader | Nothing but the gates | Each replay costs a store a pass over the whole run. Not built |
| The edges into the selected processes, which are already stored by process | 3 bytes for each selected access | They lack the paths through other processes |
| The recorded times, with a guard and key lookups | The selection's events, decoded: 5.3 µs for each access | Its prototype missed up to 7 of the listed edges in ten subsets, and needs a bound on every clock |
| A rank for every event | More than the levels, since no wait can be dropped | It was dropped for its cost without running ahead ([one index](one-index.md)) |
| **Levels** | The selection's blocks of a table of 0.18 bytes for each access | It orders more than the graph does |

The level of a wait is its Lamport timestamp in the period's order log. Every path leads to a higher level, so "wait for each selected entry of a lower level" implies every path and closes no cycle.
No clock is involved. Three observations keep it small:

- A wait that does not raise its process's level is implied by an earlier one, and is not stored.
- Of the entries at one level only the last is stored.
- An entry follows all entries of lower levels, so a wait needs gates only on those of the highest selected level below its own.

A process that waits for more than it must is visible only where it stops at its gates, or where a gap halts the process that it waits for. Those replays and periods keep the exact plan.
Output is sorted by its recorded time, whatever the gates.

## Measurements

A mixed run of 80 scripts on four cores, with 3.9 million accesses in 9 periods. One execution.

| Part of the index | MB |
|---|---|
| Order logs | 9.89 |
| Levels of all processes | 0.71 |
| Key index; resume points; edges | 1.71; 1.28; 11.9 |

So the typical hour has about 45 MB of levels (estimated), of which a subset reads the blocks of its own processes. The chunks of a followed file shrank from 256 to 64 KiB for that.
The tail keeps 256 KiB, since each of its chunks is a blob and takes a request.

With levels forced in every period and under `--trace`, `checktrace` found no violation: 156,589 direct and 335,709 indirect constraints in two subsets of 20 and 26 scripts.
The model test of the plans runs each generated case with levels too. No edge changed, by the digests of all scenarios, so the order check, which scores edges, was not repeated.

## Resume points for SSH

`history` and `races` decoded each script with an SSH connection from its start. The state of a cipher is only its key and its IV, so the library's objects are now created on first use and left out of a snapshot.
Old key material and closed channels are dropped at each resume point. A test replaces the decoder by a restored one after every transfer of each real client.

That test showed that SSH was only half of the cause: the decoder of a device's shell keeps its dialect in an interface, and could not be copied over Telnet either.
In the run above, `history` of the lost update's key now decodes two sections, and `races` 29, each from a resume point.

Compressed SSH, HTTP/2 and TLS that Reprise decrypts itself still cannot be saved. A decompressor can stop in the middle of a byte, and the library does not expose that state.
