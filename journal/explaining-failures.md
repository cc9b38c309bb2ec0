# Explaining a failure

## Problem

`why` must turn "the script exited with 1" into a sentence such as "B overwrote A's key after a stale read", in 2 s on a run of 300 million
events. The causal index stores edges by their end, and no requests: storing them would double a recording. Decoding the requests of one typical
process again takes about 0.3 s.

## Options

1. **Print the causal past of the failure.** Not built. In a busy run that is nearly every access, and it names no fault.
2. **Index requests by key.** Not built, for its size. `history --key` pays for this with a full scan: 2.8 s for 22 million events.
3. **Rank suspects, then match patterns in their keys' histories.** Chosen for 0.1.0, and since replaced by [a conflict graph](conflict-graph.md). Suspects are the last requests of the failing process and of its
   recorded senders, and those that the failure message names. In a large run the key's inferred edges say which processes to decode.

Device protocols have no decoder, so their requests have no keys. Reading one-line requests as `VERB KEY VALUE` let the same patterns explain the
half-applied change and the two-hop race. The guess is confined to display: a wrong one cannot add an edge or change a replay.

## Accuracy

Each example ran 100 times against the stub services, with random delays of up to 5 ms in the store and late replies from both devices.

| Example | Failed runs | `why` said |
|---|---|---|
| lost update | 40 | `lost_update` in all; the write that it blamed had the value that the audit read |
| half-applied | 52 | `half_applied` in 35, `unknown_outcome` in 17. In the two of those that were inspected, the second device timed out and both ends had the change |
| two hops | 23 | `overwritten_write` in all |

The patterns were written with these examples in view, so this shows robustness to timing, not coverage of other bugs.

## Speed

400 scripts, 24 of them of typical length; load average about 45; three alternating runs each.

| Version | Wall time | User CPU |
|---|---|---|
| Histories of 16 suspect keys at once (24 processes decoded) | 4.70, 4.02, 3.41 s | 11.8 s |
| The first suspect alone, then the rest only if one could outrank it (3 processes) | 1.56, 1.13, 1.21 s | 2.7 s |
| The same with `GOGC=400`; not adopted, for up to three times the memory | 1.17, 1.10, 0.93 s | 1.9 s |

`races` first kept candidates per process and merged them at the end: 1.8 to 2.0 GB. One shared table takes 0.16 to 0.31 GB, with times within the noise.

## Wrong guesses

- That a failed `connect` is an access with an errno. Python with a timeout and curl connect without blocking, and the error arrives in
  `getsockopt(SO_ERROR)`, an unnumbered input. For a refused curl, `why` blamed a missing `.curlrc`. That input now counts as an error.
- That the last failed call is informative. Run over the script corpus, it was often bash probing `/dev/tty`, or the `EIO` that ends a pty.
- That a key's history can use decoded operations alone. A refused request has none, so `history` showed no failed request.
- That the index orders two overlapping writes to a device correctly. It can only estimate, and `why` then found no race in a two-hop failure (seen in
  repeated runs of the tutorial's test under load). For overlapping writes, the value that was read back now decides, in the index (inference.md).
- That a mention in the failure message is enough. The limit on recent requests evicted the mentioned one.
- That masking `AUTH .*` and `LOGIN .*` is harmless. It hid "AUTH failed: ...", the message that an engineer most needs.

## At 300 million events

The first `why` on a full-size run took 19 s and was wrong.

- **Wrong.** The failure's message named a lease that another script had set. That key had no anomaly, so `why` reported a lost update on an unrelated hot key that the script
  had read shortly before. A busy run always has one. A named key that another script wrote is now a cause of its own, which only an anomaly on a named key or on the very last request outranks.
- **Slow.** Each test of whether recorded edges order two requests ran the whole order log, once for each group of 16 processes. The log is in topological order, so a path lies
  between its ends, and the index now stores each process's progress per section of 16 blocks. A backward search over recorded edges, cut off by time, was rejected unbuilt: it
  would depend on clock skew, and edges do not say when a blocked thread returned.

| Change, each on top of the last | Wall time | User CPU | Load average |
|---|---|---|---|
| None | 19.2 s | 34.9 s | 25 |
| Read only the sections between the two accesses | 4.9, 5.9 s | 16.9, 17.8 s | 104 to 123 |
| The named write as a cause (2 processes read, not 24 twice), and a heap reserve of 256 MiB | 1.2, 1.5 s | 3.5, 3.9 s | 41 |

The reserve was not measured alone; `GOGC=800` alone, on the second row, took the CPU time to 11.4 s. The quick pass over the first request's key now runs only if the message names
it, since for a hot key both passes read the same 24 processes: 20.9 s of CPU became 13.6 s.

`races` did not finish in 60 s (load average 180) while it read every edge. In a large run that failed it now reads the edges into the scripts near the failure, which rank first anyway: 5.7 to 8.1 s.

## Failures that the patterns were not written for

About twenty small failures were recorded against PostgreSQL, redis-server, nginx and snmpd, with psql, psycopg2, redis-py, curl and net-snmp's clients. `why` was right about
the lost updates in PostgreSQL and HTTP, the overwritten SNMP write, a refused and an unanswered `SET`, a refused connection and a missing file. It was wrong or of no use for these:

| Failure | What it said | Why | Now |
|---|---|---|---|
| A deadlock in PostgreSQL | "got no reply", with the hint and context of the error as the message | The last request was `Terminate`, and the message was the last three lines | A request counts as unanswered only if the process then waited. The message starts at the exception |
| `INCR` timed out in redis-py | Only the `poll` | The traceback read source files in 700 accesses, and the window was 256 | The window does not count the loading of code |
| A lost update of a hash field | No race | `HGETALL` of an absent hash reads the key, and `HSET` writes a field | An operation on a key covers its fields |
| A lock expired under its holder | No race | No pattern | `expired_lock` |
| `timeout -s KILL` ended a hung script | `EINTR` of `rt_sigsuspend` | `timeout` kills its whole group and waits for nobody | It descends into a child that died at the same time, and names the call that never returned |
| `PUT` answered by 503 | "got no reply" | One text for every unknown outcome | "an inconclusive reply" |

Reading the pattern for unknown outcomes then showed that any later read counted as "lacks the change" unless the values were equal: also after an increment, whose result is unknown, and after
another write. `races` listed one pair of `PUT`s once for each member of the JSON body. A decoder cuts and quotes its summary before the debugger masks it, so the start of a secret, or one with a quote in it, was shown.

A scan of a table does not cover its rows in the way that a key covers its fields. That would make `SELECT count(*)` a stale read before every later update.

A `POST` after a `GET` of the same collection, and `EVAL` after `GET`, matched the pattern of a lost update. A request that only may write is no longer taken for the overwrite.

## Packages

The debugger was one package of 7,000 lines. Listing which file used which declaration showed four layers with almost no reference against their order: records and decoded requests, the timeline's lanes,
the player, which steps by lanes, and explanations, which replay for stacks. They are now `debugger`, `timeline`, `player` and `explain`, at the cost of exporting about forty names.
