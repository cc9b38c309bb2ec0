# Few round trips: what a cold command reads from the stores

## Problem

On separate machines, the first replay of the typical run waited 780 s for one block after another ([the table](time-typical-run-0.4.0.md)). That read was the index build's, and is gone with it. But
every other path had the same shape, which loopback hides:

| Before a command started, or while it ran | Cost at 80,000 processes |
|---|---|
| The scan checkpoint, as one gob | Read 2 MiB per round trip, and written again to three stores by the command itself, and by a store every 5 s |
| The manifest, as JSON | Built twice for each poll of the seal, encoded, parsed, and written to three stores |
| The table of the pack | 250,000 blocks, whole |
| Waiting for the follower | All objects of the run from three stores, every 40 ms |
| A block | A request of its own, rounded to chunks of 64 KiB. A child's first block was asked for only once the child had started |
| A slow reply | Asked of a second store after 200 ms, also if it was only queued behind others on a full link |
| Each further engineer | Sealed another recording, and waited while the follower published those of the others in turn |

## Method

Two instruments. `TestSequentialRoundTripsOfColdCommands` runs the reader in a `synctest` bubble whose connections add a fixed virtual delay. The clock stands still while anything computes,
so the elapsed time divided by that delay is the number of dependent rounds, on any machine.

The times are of a real run of 45,000 processes in 100 scripts (bash, Python, redis-cli and curl; 135 MB of segments in 100 s), through a proxy with a round trip and 200 MB/s. Scripts, stores,
proxy and command shared 4 cores of a machine whose load average was 60 to 100. That run has about 10 steps of the follower, where an hour has 360, so it understates what reading ahead within a process gains.
Each change was switched off alone in a temporary build.

## Rounds

The small run has 306 processes and 4 windows, and the large one 4,268 and 24. The reader takes one process and one blob after another, which is the worst case.

| Sequential round trips | Seal | Open | Replay of two scripts | One script | Every fourth block | All processes |
|---|---|---|---|---|---|---|
| Release 0.4.0, small | 8 | 4 | 59 | 23 | 6 | 346 |
| Release 0.4.0, large | 9 | 4 | 140 | 104 | 11 | 4,404 |
| **Now, small** | 8 | 4 | 7 | 8 | 6 | 39 |
| **Now, large** | 8 | 4 | 7 | 9 | 6 | 42 |
| Large, without reading ahead in a process | 8 | 4 | 30 | 32 | 6 | 424 |
| Large, without prefetching later processes | 8 | 4 | 105 | 103 | 6 | 4,277 |
| Large, without prefetching blobs | 8 | 4 | 42 | 9 | 6 | 42 |
| Large, without `PrefetchAccesses` | 8 | 4 | 7 | 9 | 12 | 42 |

## Times

A cold replay of ten scripts with about 1,200 processes, of a recording that is published, at 40 ms. The release read its own recording of the same load, which has 14% more accesses in those scripts.
Its replay and plan differ too, so only the other rows isolate this work. They are of one execution each.

| | Seconds | MB received |
|---|---|---|
| Release 0.4.0 with `--run-ahead`, alternating with the next row | 22.3, 14.7, 18.3 | 191 to 208 |
| **Now** | 4.9, 4.4, 8.0 | 98 to 100 |
| Without prefetching later processes | 12.7 | 98 |
| Without prefetching blobs | 10.3 | 98 |
| A request of whole chunks for each block | 7.3 | 209 |
| Without reading ahead in a process | 6.1, within the noise | 98 |
| Hedging after a fixed 200 ms | 6.8, within the noise | 99 |

So the new hedging showed no gain here. It is for a link that many large reads fill, as parallel restores of checkpoints do, and only a unit test covers that.
`dump -p` and `logs -p` of a script with 600 children went from 7.0 and 7.1 s to 1.3 s each, and from 54 MB to 24.

While the run goes on, 10 s or more after a failure:

| | 2 ms | 40 ms | Bytes |
|---|---|---|---|
| Replay of the failed script, with the store's seal | 2.1, 1.6, 2.1 s | 2.8, 3.1, 2.9 s | |
| The same, sealing for itself | 4.0, 3.9, 3.4 s | 5.7, 4.6, 4.4 s | 14 MB sent |
| `seal` with the process table | | 1.9, 2.0, 3.0 s | 14 MB sent |
| `seal` with JSON, alternating | | 2.7, 3.2, 3.4 s | 41 MB sent |
| `ps -p`, polling the records; polling all objects (once each) | | 4.0; 4.7 s | 21; 74 MB received |
| `seal` and `ps -p`, release 0.4.0 (once each) | 1.8 and 3.4 s | 3.9 and 4.4 s | 8.5 and 13 MB received |
| The same after the first changes, on an equal run | 1.0 and 1.9 s | 1.8 and 3.0 s | 2.2 and 3.4 MB received |

The last two rows are the only measure of the compressed checkpoint (the bytes of `seal`) and of the pages (what `ps` adds to those). Neither was timed alone.
Five readers of a small mixed run at 40 ms, started at once, shared one recording and took 5.5 to 6.3 s for two scripts. Before, five at 2 ms had finished after 4.6 to 12.8 s on a smaller one.

## Options that lost

- **Paging the manifest.** `event.Log.ListProcesses` and every table of the index are indexed by process, so all consumers need the whole list. The binary table is a third of the JSON where every command line differs,
  and parsing it takes about 3 µs for each process. So **opening still grows with the number of processes**: about 0.6 s of 4 cores at 45,000, with the check that a shared seal needs.
- **Compressing the manifest.** The ID is its hash, and a compressor's output may change with its version. The table uses only varints and numbers of earlier texts.
  It stays inside JSON, as base64, so that release 0.4.0 says "version 2" instead of failing to parse.
- **Letting the follower seal.** It has the scans in memory, but has a low priority and may be in the middle of a step. The store's maintenance seals instead, and a command checks that the result still stands for the run.
- **A method of its own for ranges.** An old store would refuse it, after three round trips. As a payload of the ordinary read it is ignored, and the reader sees that in the reply.
- **Checking checksums in the store for a range.** That reads 64 KiB for a block of 8. The reader has each block's hash anyway, and falls back to the checked read, which also starts the store's repair.
- **Prefetching a whole selection at the start.** `--from` and the debugger need only a part. Prediction from the reads needs no change in any caller, and also serves a scan that nobody announced.
- **Keeping two scan checkpoints,** so that the listed one cannot vanish before it is read. Garbage collection and its second signature assume one. The reader lists again instead.

## What went wrong

- The first shared seal took the latest recording of the run, and counted all recordings against the budget of seals. A trailing worker seals every minute and asks only for the pack,
  so after eight minutes no failure was sealed, and a command could share a recording that the index had passed. Only recordings whose index was asked for count now.
- The same seals made each pass of maintenance fetch all earlier manifests, and compute deltas that were always too large. Found by reading, not measured; the answers are now remembered.
- I expected blocks and code to be all the bytes of a small command. The polls of the listing were 53 of 74 MB.
- The first log of phases had a line for each stage of each period of an index, and once ended up inside a line of the result.

## What remains

- Each block is a file in the cache. That is a fifth of the CPU time of a cold scan of all processes. A sparse file for each window would remove it.
- A fresh seal uploads its manifest 1 MiB per round trip, on a connection that it opens only then: about 0.5 s at 40 ms.
- The first listing takes six round trips, for TCP, TLS and the check of revocations.
- A stream is read 2 MiB per round trip, and `export -p` rewrites one stream at a time.

## The search for a recorded order

`races` took 21 s at 40 ms from the stores, and 3.7 s at 2 ms, after a failure at five minutes of the typical run. Stack dumps showed one goroutine that waited for one chunk of the index after another.
Each row has two executions with an empty cache on separate machines, and all printed the same.

| Change | Seconds at 40 ms |
|---|---|
| None | 19.9, 20.3 |
| A search across periods fetches the edges of all queued processes at once | 15.7, 16.3 |
| Also, a search within a period fetches 4 MiB of the order log on either side | 10.0, 10.2 |

The first guess was that the first change would remove it all, since two of two dumps were in that search. The rest is spread over five phases of a few round trips each. Other distances were not tried.
