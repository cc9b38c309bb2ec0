# Store layout: a file for each object, and a shared journal

## Problem

A typical run is 29 million segments of a few hundred bytes from hundreds of hosts at once. Confirming needs group commit across
streams, reading needs each stream contiguous, and expiry must free space.

## Options

Only the last was built; the others were rejected by reasoning, not measured.

| Option | Why not |
|---|---|
| One shared log | An index entry for each segment, and compaction to free anything |
| A log for each run | Thousands of one-script runs each need their own sync every 50 ms |
| An LSM tree | A key for each segment, and every byte rewritten several times |
| **A file for each object; small appends also go to one journal, large ones sync their file** | Chosen. Large appends are written once, a stream is one sequential read, and expiry is an unlink |

Files are byte-identical on all stores, so a byte offset is the only cursor, and a repair overwrites the damaged range in place.
Truncating at the damage and catching up was simpler, but loses the stream when each copy is damaged somewhere else.

The price is a file, a 4 KiB block and a map entry for each small record, and a start-up time that grows with the number of objects.
[Bundles](store-index.md) later removed it for small objects.

## Throughput

`experiments/jetstream`, 4 streams of 256 KiB segments, 16 in flight, on tmpfs, 8 cores. Other work kept the machine's load average
near 57 on 32 cores, so rates varied by a factor of two and CPU time per gigabyte (client and three stores) was the steadier figure.
Each row adds to the one above; three runs each.

| Change | CPU s/GB | JetStream in the same run |
|---|---|---|
| First version | 25.8, 29.0, 25.3 | 32.7, 32.2, 32.0 |
| One system call for up to 256 KiB of TLS records | 25.1, 25.5, 24.6 | 30.7, 35.2, 29.5 |
| Reuse request buffers | 22.5, 21.1, 20.2 | 33.7, 39.5, 26.6 |
| Stores check only the CRC, not SHA-256 (**not kept**) | 16.7, 18.5, 18.6 | 36.6, 40.0, 48.1 |

I expected the disk to be the limit. Six `dd oflag=dsync` writers reached 750 to 1,240 MB/s together, well above three copies of our
rate. I also expected more from coalescing records; its gain is within the noise.

A store's profile is now 43% system calls, 26% SHA-256, 9% AES-GCM and 7% copies. Dropping the hash check is the largest gain left,
but then a confirmation would no longer mean that the segment can be read back, so it stays. JetStream runs here with neither TLS nor
a cryptographic hash.

On ext4 the ratio to JetStream was 1.20 before these changes. After them it was 1.51 and 1.42 at load averages near 60 and 90, and 2.68
as the load fell to about 30. With 2 KiB segments it was 0.86. A likely cause, not tested: a writer sends each segment in its own request
until eight are in flight, and each request costs an open, a write, a close and a statfs.

An early latency run that included the TLS handshakes gave a p99 of 270 to 420 ms with or without a fault. With connections open it is
8 to 25 ms on tmpfs and 19 to 273 ms on the shared disk, which points to sync times, not the protocol.

## Latency under many streams

Sync times were only part of it. On an idle machine, 500 runs on one client still had a p99 of 159 to 503 ms with a p50 under 2 ms. A profile of
3,000 streams showed 14% of all CPU time in `open`: each append opened its object file, and each new run created one, on the
connection's goroutine and ahead of the journal. The floor is one journal write and sync and a round trip, which the p50 of 1.4 ms now is.

Each row turns one change off in the final code, alternating with it, three runs each on an idle 32-core machine.

| Change | Measure | Without | With |
|---|---|---|---|
| Small appends wait in memory until a checkpoint, while the journal is shared | 500 runs, p99 | 387, 330, 378 ms | 4.4, 4.3, 4.6 ms |
| One acquisition of the engine's mutex for an append, and two for a group commit (against the commit before) | 3,000 streams, p99 | 293, 219, 141 ms | 107, 47, 46 ms |
| A writer sends from a goroutine, so consecutive appends share a request | 2 KiB throughput | 178, 173, 175 MB/s | 252, 220, 233 MB/s |
| 16,384 unanswered appends on a connection instead of 64 | 500 runs, p99 | 5.4, 4.6, 4.0 ms | 4.4, 4.3, 4.6 ms |

The last gains nothing at a 1 ms sync. It stays because 64 appends for each sync is less than 500 runs need once a sync takes over 6 ms;
on the loaded machine one run had a p50 of 32 ms without it and 2 ms with it.

The first version buffered every small append. The test that damages a running store's file then found no file, so a store now writes
through whenever no other file is in the journal. Buffering also moves a full disk from the append to the checkpoint, which now keeps the
journal and retries. A journal record therefore confirms only if everything before it in its object is durable.

Not measured by themselves: blob uploads on their own connection and in random rounds, links and tombstones applied outside the journal's
goroutine, one directory sync and 4 instead of 16 concurrent file syncs in a checkpoint, and one `statfs` every 10 ms.

The throughput misses above were mostly the loaded machine. Idle, the code before these changes gave 2.3 to 2.9 times JetStream at 256 KiB,
which they leave unchanged, and 1.5 to 1.8 times at 2 KiB.

Left: at 3,000 streams the journal reaches 64 MiB about every 3 s, and each checkpoint syncs 3,000 files on the journal's disk. That, or
the 22 busy cores, may be the remaining tail; I did not separate them. A preallocated journal is untried.

## A fleet's load

On real machines the p99 was 250 ms with 3,000 streams. The earlier benchmark ran clients and stores in one process, so its profile and its collector
were shared. `experiments/storeload` replaced it for this work. This machine's ext4 has no journal, which hid the cost of checkpoints: the old code had a p99 of 27 ms on it,
11 ms on tmpfs and 182 ms on a loop device with a journal (single runs on a busy machine). The figures below use the loop device.

An append cost a store 12 µs when saturated, spread over cache misses, allocations and per-request work. SHA-256 and AES were under 5%. Every 2 s a checkpoint
also wrote and synced all 3,000 files, holding each file's buffer lock meanwhile.

Each row turns one change off in the final code: 500 hosts with 6 streams, 3 cores for each store, three runs on a busy machine. The first two rows alternated, and so did the last two.

| Code | Cores | Memory, MB | p50, ms | p99, ms |
|---|---|---|---|---|
| Final | 1.26, 1.40, 1.40 | 230 to 297 | 5.5, 4.3, 11.3 | 15, 21, 69 |
| One append in each request | 1.66, 1.67, 1.67 | 261 to 274 | 5.6, 5.9, 6.5 | 96, 42, 40 |
| A checkpoint at 64 MiB, whatever the number of files | 1.37, 1.39, 1.50 | 244 to 290 | 9.6, 8.8, 8.2 | 24, 19, 20 |
| Buffers are written at 256 KiB instead of 16 | 1.23, 1.35, 1.37 | 535 to 552 | 4.9, 5.3, 5.5 | 17, 23, 21 |

Batching saves CPU, rarer checkpoints lower the median, and early writes halve the memory. No row separates the p99 from the noise. Not measured by themselves: writing a buffer without its lock,
one map lookup for an append, small read buffers, and a change log that is compacted in chunks and skips changes that no peer has listed yet.

All changes together, against commit 52c70ed, alternately on an idle 32-core machine with 5 cores for each store. The harness does not build at `baseline`.

| Load | p99 before, ms | After | Cores before | After |
|---|---|---|---|---|
| 500 hosts, 6 streams | 68, 33, 21 | 17, 16, 15 | 2.1 to 2.2 | 1.4 to 1.5 |
| The same, one store erased | 30, 22, 25 | 16, 23, 13 | 2.1 to 2.2 | 1.4 to 1.5 |
| 1,000 hosts, 6 streams | 1,449, 468, 68 | 83, 85, 43 | 3.1 to 3.6 | 2.5 to 2.6 |
| 500 hosts save the same new 2 MB (the gain of assigned uploads) | 1,600, 1,492, 1,447 | 41, 29, 22 | 1.6 to 1.7 | 1.2 to 1.3 |
| Ratio to JetStream, 256 KiB | 3.07, 3.22, 3.12 | 3.08, 2.78, 3.10 | | |
| Ratio to JetStream, 2 KiB | 2.55, 2.26, 2.46 | 2.40, 2.63, 2.45 | | |

The idle machine never showed 250 ms at 3,000 streams, so the fleet's network and disks probably had a share in that figure. With one stream on each of 1,000 hosts nothing
can be batched, and the gain was nil (33 ms before and 40 after, single runs): a request costs about 60 µs, 38% of it in system calls.

A fixed 512 MiB checkpoint was worse for 500 streams of 6 KB segments, 42 ms against 23, because each sync wrote more. Sizing it by the number of files gave 29 (single runs).
It also filled a 5 GB test disk, and appends then waited 16 s for the next checkpoint, so a store that is short of space now starts one. `syncfs` was rejected
on paper: one burst of hundreds of megabytes would stand in front of the journal's sync. A preallocated journal is still untried; a sync takes 2 to 4 ms.

## Stalls of 10 s at 200 to 250 MB/s

I suspected a collapse: peers pull what lags by 250 ms, which adds traffic to a full link. With `tc tbf` on the loopback of a network namespace, 500 hosts and 1.2 times the link's capacity,
some hosts waited 10 s while the median was 104 ms and a store used one core, as on the fleet. But pulls were 4 to 6% of the bytes, and at 2.3 times the capacity 90% of the link still carried
useful bytes. The stalls are TCP's sharing of a full link, and the cure is another group. I infer that the fleet's tunnel was full; I did not measure it.

Reading found one real cause of such stalls: a request took its share of the store's 256 MiB before its bytes arrived, so stalled senders could block all others for 15 s. Small
requests now have their own pool and take their share afterwards.

## Listing many runs

Each page of a listing collected all run names under the engine's mutex and sorted them. With a sorted index that is merged once for a listing, and buffers of the right size, 100,000 runs
took 2.0 s instead of 3.5 (single runs on a busy machine). Sizing a read's batch once removed a fifth of the decoding in a profile, but its gain in time was within the noise.

## Catch-up on a slow disk

In a fault check at a load average of 600, a rolled-back store had not caught up after 2 minutes. I suspected a livelock with expiry. Its journal showed steady progress
in key order instead. A pull kept one of 16 slots until its sync, and the two peers' loops waited for the same objects, so a store copied about 16 objects for each sync.
A small object now gives up its slot once it has arrived, and up to 512 wait together. With 2,000 records of 500 bytes, an empty in-memory disk and 100 ms added to each
journal sync, alternately: 27.6, 27.6 and 27.1 s before, 0.86, 0.85 and 0.89 s after. Simulation seeds 49,001 to 61,000 passed with it.
