# Chained segments: fewer bytes for paced scripts

## Problem

Nearly all stored bytes are the segments of runs that pass, and most scripts are paced. A segment then has 10 to 140 accesses, and compresses badly by itself. The target is 12 bytes per access and store.

The data are exports of real recordings: redis-py with 10,000 Zipf keys and JSON values, 10 ms between requests (`one` script, and `six` in one run) or 50 ms (`slow`); the load generator at the typical rate, in Python (`py6`) and in C
(`lg1`, `lg6`); and a shell loop of `head` and `grep`. Figures are for the last three quarters of each stream, so they leave out the interpreter's start, and include the 44 bytes of each stream entry.

## Roofline

A request of redis-py is 6 accesses and 23 events. It has 12 event times and 7 clock readings, of 10 to 12 bits of noise each, and about 10 new bytes of key and value. That is 27 + 10 bytes, or 6.2 per access.
The entry of each segment, with its hash and checksum, adds 1.9 for one script and 0.3 for six.

## Options

| Option | Result |
|---|---|
| zstd with the earlier bodies as its history | Not built. An earlier offline trial shrank bodies by 41%, which leaves 24 bytes for `one`. Its times stay varints, and each block and match costs whole bytes |
| Event times in microseconds | Not built. It would save 20 bits per access, but makes ties of times by which requests are ordered, and the target is met without it |
| Longer intervals between segments | Rejected: they lengthen the tail that a dying host loses |
| Headers that need no earlier one | 42 bytes for one range, against 12 with differences. Chosen: differences, with their state in a seal's checkpoint |
| An adaptive model of events, and an arithmetic coder | Chosen |

| Load | Version 1 | Chained | Of that, entry | Header | Whole run of 30 s, before and after |
|---|---|---|---|---|---|
| `one` | 32.6 | 9.3 | 1.9 | 0.5 | 37.9, 15.7 |
| `six` | 18.5 | 7.1 | 0.3 | 0.2 | 20.1, 9.2 |
| `slow` | 73.7 | 16.8 | 7.4 | 2.0 | 87.9, 42.1 |
| `py6` | 23.2 | 10.1 | 0.6 | 0.3 | 24.1, 11.5 |
| `lg1` | 39.6 | 12.1 | 3.3 | 0.9 | 40.7, 13.6 |
| `lg6` | 21.6 | 9.2 | 0.6 | 0.3 | 22.0, 9.7 |
| Shell loop | 72.1 | 38.2 | 0.2 | 10.2 | 72.3, 38.6 |

The header's own gain is 1.5 to 5 bytes per access, and the rest is the body's. What remains of `slow` is mostly the entry, once per request, and of the whole runs the 125 KB of each interpreter's start.

## The model

The last four calls of a process stand for a place in its code. That site predicts the next call, the arguments and the result, each for a few hundredths of a bit. Clock readings are predicted from the
latest event time and the reverse, so each noisy interval is paid once, and the end of a sleep from its deadline. A reply is first compared with the one that last followed the same request, which is what makes Zipf keys cheap.

Hand-written entropy coding of the only copy is a risk. Three things limit it: the model is one function for both directions; the agent makes the chained form from the version 1 segment only when it appends it, so the spool
and a resend to a new stream never depend on a chain; and a stored sample fails a test if any constant changes.

Each constant was varied by itself. Bytes per access of `one`, `six`, `py6` and the shell loop:

| Change | Result |
|---|---|
| None | 9.26, 7.08, 10.09, 38.2 |
| A history of 64 KiB instead of 128 | 9.25, 7.14, 10.27, 68.6, since the shell's segments no longer fit |
| A history of 1 MiB | 9.25, 7.03, 9.96, 34.1 |
| Slower adaptation | 9.30, 7.09, 10.10, 38.5 |
| Four times the positions | 9.24, 7.06, 10.03, 38.2 |
| Four times the sites | 9.26, 7.08, 9.99, 37.5 |
| Look for another match until 12 bytes have been predicted, instead of 4 | 9.36, 7.21, 10.32, 41.4 |
| Until 2 (kept) | 9.25, 7.08, 10.09, 38.0 |
| Three bytes of context for a match instead of two | 9.34, 7.15, 10.26, 38.5 |

## What it costs

On a machine at a load average of 55, chaining took 1.4 to 2.2 µs per access, including the decoding of version 1. Decoding took 0.55 to 1.1 µs, against 0.16 to 0.25 µs, and the bodies of one stream decode on one core. So building a pack
costs more. For six scripts the agent pays 0.5% of a core. A busy host would pay too much, and its large segments gain little, so only segments of up to 32 KiB are chained, within a sixteenth of a core.

The limit of chains was first 96. With 100 typical scripts as separate runs, the agent's memory rose from 40 to 185 MB and its CPU from 0.12 to 0.17 cores, for 35 bytes instead of 42: the models did not fit the cache, and
each stream got a turn only now and then. With 32 it is 85 MB and 34 bytes, at the same CPU.

Stores of release 0.1.0 could hold chained segments but not seal them, so a store's status says which version it reads, and an agent chains only while no store has answered without that.

## Freeing the segments of a kept run

Not built, although it would meet the target of 6 GB. A fiftieth of the typical run, in segments of 10 events, took 405 MB in each store with release 0.1.0. Chains took 171 MB from that, and the compressed index and whatever else changed
in it 53 MB, which leaves 181 MB, or 9.0 GB at full size; with segments of 30 events, 7.7 GB. Without segments it would be 4.8 GB. But one run in 2,000 is kept, so that is 0.05% of a store. The recording's ID is a hash over its streams, which `export`, `verify`,
a combination and every later seal read. Retention, also that of release 0.1.0, takes the tombstone of a stream to mean that its recordings are gone, and removes their packs. A mistake there would lose exactly the runs that failed.

The reverse would be safe, and leave 2.9 to 4.3 GB: remove the pack and the index of a kept run that nobody has opened for a retention period. It is not built either, since opening an old failure would then take as long as opening a run that passed.
