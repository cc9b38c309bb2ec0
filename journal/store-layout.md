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
