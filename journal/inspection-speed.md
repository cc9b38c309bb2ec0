# Timing every command

## Problem

The inspection commands had been tuned on one generated run. `scripts/measure-commands.py` times all of them, and was run on three recordings that nobody had
tuned for, and on the typical run of 172 million accesses. The first table (16 cores, load average 40 to 55, so only the outliers meant anything) showed:

- `logs` took 22 to 25 s for 20 MB of output, `debug` over 30 s, and `grep -i` 9 to 11 s, all on the run with large payloads.
- `dump --errors` listed 25 "timeouts" in a run that had none: a non-blocking `recv` that the scheduler delayed by 1 ms. The rule had used only the duration.
- On the typical run, whole-run commands took 11 to 15 s.

## Changes

| Change | Why | Its own effect |
|---|---|---|
| Each secret pattern has its own hints, and runs only on the lines near them | Any payload with "key" or "pwd", which all random data has, went through 16 regular expressions | `logs` on the payloads 22 s to 1.1 s |
| A required literal is searched before the regular expression | Package regexp does so only for a prefix in one letter case | `grep -i` on the payloads 9 s to 0.65 s; `grep` for a literal was 2.1 s and is 0.48 s |
| Records are read from reused memory | A scan allocated every event | `grep` 6.7-7.4 s to 3.2-4.0 s, with the literal |
| Edges are filtered by label and process before they are expanded | | `edges --key` 1.7-1.8 s to 0.63-0.76 s. Both versions decode blocks into reused memory, which was not measured alone |
| `dump` formats each process in its own goroutine | The merge read the processes on one thread | Not measured alone |
| `races` keeps 28 bytes for a candidate, in a table per goroutine | It kept whole edges under a lock, keyed by strings | 3.6-5.1 s to 2.7-2.8 s; 1.0 GB to 0.5 GB |
| The player follows gates while they are planned, and loads its lanes meanwhile | Planning took 3.7 s before anything ran | First stop 8.1-9.3 s to 3.6-4.2 s |
| Lanes are encoded as varints while they are read | 200 MB of arrays per lane; a third of the time was page faults and a fifth gob | First window 3.5-3.7 s to 1.3-1.7 s; 2.5 GB to 1.0 GB |
| `history` summarizes only requests that can be among the last | | None on a rare key: 5.1-5.3 s and 4.5-5.5 s. Not measured alone on a hot one |

The figures for the typical run compare the previous debugger with the new one over the same index and reader, alternately on 16 cores. The previous one ran three times and the
new one twice, since the recording was replaced before its third run. `why` did not change in that comparison: 0.74-0.93 s and 0.75-0.85 s, and on a hot key 1.1-1.6 s and 1.6 s. Its gain
from 2.3-3.8 s, like that of `history` from 15 s, is not from the debugger. Both versions had the new reader and edge blocks, and the machine was less loaded. The figures for the payloads are single runs.
Both versions print the same lines for `dump`, `logs`, `races`, `edges`, `grep`, `why`, `diff` and `history --key` on two recordings, but for the order of equal times.

## What remains

`history --key` takes 85 s of CPU: a third decodes blocks and the rest decodes requests. Only an index from keys to processes would avoid that. It was not built: a glob or a
mirrored key would still need the scan, and with Zipf keys most processes use most of the keys that anyone asks about.

Running to the first stop without gates, as going back does, would save about 2 s of hand-offs. It was rejected because the scripts' output would appear in an order that the run never had.

## Wrong guesses

- That `why` could stop reading a process after the access that it explains. A request without a reply is emitted only when its connection ends, and those matter most.
- That the number of an edge's label could be a field of `Edge`. It differs between two builds of one index, and broke the tests that compare them.
- The test for the masking windows found an older fault: the `END` line of a private key started a second match, which masked everything after it.

## Figures of earlier builds

These are seconds, on the runs and by the method of [Command performance](earlier-measurements.md#command-performance). The rows of `why`, `races` and `diff` are from release 0.1.0.

| Command | Python | Shell | Payloads | Typical | Target for Typical |
|---|---|---|---|---|---|
| `why` | 0.27 | 0.77 | 2.39 | 1.5 | 2 |
| `why`, hot key | 0.51 | 0.87 | 2.37 | 1.7 | 2 |
| `races` | 0.41 | 0.94 | 1.57 | 2.7 |  |
| `diff` | 1.02 | 1.85 | 1.55 | 4.2 |  |
| `view`, first window | 0.44 | 1.49 | 1.99 | **2.05** | 2 |

`why` missed 2 s on the payloads. The first window of `view` missed 2 s the first time, and then took 1.5 s. That build prepared 4 lanes in advance instead of 12.
On 24 of the typical run's 400 scripts, on the idle machine, 4 lanes took 1.57 to 1.80 s against 1.14 to 1.26 s for 12.
