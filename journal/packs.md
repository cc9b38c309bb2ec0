# Packs: regrouping events by process

## Problem

At the typical load a segment has ten events, and a stream interleaves all processes of a host. Reading one script, or seeking to
an access, would cost the whole stream, and decoding is dominated by per-segment work: in a profile of repacking, `segment.Decode`
took 48% of the CPU, and reading Huffman tables alone 17%.

## Design

Every reader reads a pack, also for a small run, so there is one read path. Its blocks are segments with one range, so there is no
second event encoding. A small run pays for writing one: the first `ps` after a seal took 44 to 51 ms, and the next 34 to 50 ms.

6 million synthetic events with 100-byte payloads, in 600,200 segments; 32 cores at a load average near 50:

| | Segments | Pack |
|---|---|---|
| Size | 201 MB | 37 MB |
| CPU to read all events | 11.7, 10.8, 11.2 s (from the stores) | 1.2, 1.1, 1.0 s (local file) |

Building that pack took 17.6 s of CPU. With 30 million events it took 76 s from segments of 10 events in 400 streams, and 26 s from
segments of 4,000 events in one stream. With 100 million it took 239 s, so it is linear. One stream uses several cores because each
batch is decoded in parallel by segment and then encoded in parallel by process.

## Repacking without allocation

The first figures came from synthetic events. `experiments/resegment` cuts real ones into a stream per script and segments of ten
events. Recording those for real was rejected: it takes an hour and 400 agents, about 9 cores, for every change of a format.

30 million real events in 3 million segments, 16 cores, three runs each, old and new alternating by three:

| | Wall | CPU |
|---|---|---|
| `segment.Decode` for each segment, batches of 8 MB | 5.1, 4.6, 4.7 s | 54, 51, 51 s |
| A reusable `Decoder`, a zstd decoder per core, one header decode, batches of 1 MB per core, writes behind a mutex | 1.5, 1.5, 1.5 s | 21, 21, 21 s |

These were changed together. In the old profile allocation and collection were 22%, the lock of the shared zstd decoder 10%, and
the second header decode 3%; the rest of the gain is presumably the cache. One stream of large segments did not gain (1.3 to 1.5 s
either way), and its memory doubled, because each worker's arena grew to its largest share of a batch; an arena now keeps 2 MiB at most.

Huffman tables were then 19% of the time. Without entropy coding, segments of 10 events are 1.7% larger, encode twice as fast and
repack with 17% less CPU; those of 60 events are 15% larger. That went into the agent's encoder ([segment encoding](segment-encoding.md)).

Rejected without a trial: concatenating the columns of ranges instead of decoding events. Decoding and encoding events were a tenth of
the time, and import relies on them to check the file.

At full size (37 million segments, 13 GB), a replay from nothing averaged 11 of 32 cores: every stream came from one store, over one TLS connection.
Each third of the object names now prefers another store. With builds whose pack and index versions the stores did not have, alternating: 39.6 and
41.9 s before, 34.8, 33.4 and 34.2 s after. Fifteen minutes earlier, right after a 20 GB trace, and with stores that were at their quota so that they published
nothing, the code before the change had taken 54.0, 54.4 and 51.9 s; the cause of that difference is not known. The index is 16 to 18 s of what remains and the
replay 8 s, so reaching 30 s needs those stages to overlap, or the index to read segments without a pack.

## Publishing

A store published on the goroutine of its maintenance passes, so for three minutes it sealed and expired nothing, and it read,
hashed and uploaded 64 chunks at a time, and only then began the index. Publishing now runs beside the passes, uploads four batches
at once, and uploads the pack while the index is built. These were not timed separately.

Every pass lists all runs. With 100,000 small runs that listing takes seconds, so the pause between passes is now at least ten times
its duration. Each idle store then used 0.14 to 0.17 cores and 1.6 to 2.2 GB, and `ls` took 6.1, 7.1 and 8.0 s (16 cores, a busy machine).

## Listing 100,000 runs

I expected the stores' reads of 100,000 summaries to dominate. It was the client's page faults, for a gigabyte of listings from three stores, and a system call for each
cell of the table. Stores on tmpfs and the command shared 10 cores of a busy machine. Each row adds to the one above.

| Change | `ls`, s | Its system time, s | Its memory |
|---|---|---|---|
| Before (two sets, each just before another row) | 6.7, 5.3, 5.3; 5.7, 5.5, 5.7 | 3.1 to 7.3 | 1,022 MB |
| Stores keep listed records in memory; fewer copies; a pool of goroutines | 5.0, 4.8, 5.0 | 5.2 to 6.9 | 1,055 MB |
| Merge and filter each page before the next | 3.6, 3.4, 4.0 | 2.4 to 3.6 | 158 MB |
| Buffer the table | 3.6, 2.4, 2.7 | 0.8 to 1.8 | 151 MB |

The stores' pages end at different runs, so each batch is cut at the first run that any store left incomplete, and is verified by itself. A listing is still linear
whatever the filter: the stores do not parse summaries.

## Compression level

The guess was that a pack, written once, deserves the better zstd level. On blocks of 4,096 events it was slower and larger:

| Level | Bytes | CPU for ten passes |
|---|---|---|
| Fastest | 350,603 | 422, 280, 294 ms |
| Better compression | 385,274 | 582, 684, 561 ms |

The payloads were synthetic (a fixed text and 16 random hexadecimal digits), so real traffic may differ. Packs use the fastest level.

## Chunks

A saved pack is fetched in chunks of 1 MiB that belong to one script. `ps` reads the `execve` of every script to learn which values
to mask, so with an empty cache it fetched 400 whole chunks: 1.1 to 1.9 s and 3.6 s of CPU, on 30 million events. Now the first block
of a script is a chunk by itself, and a reader prefetches only after its second batch: 0.50 to 0.56 s and 1.0 to 1.2 s of CPU, on 100
million events. The two changes were measured together, and not side by side with the old version.

## Not done

- The pack was built after the run had ended. [following.md](following.md) changes that for large runs.
- The segments of a kept run stay beside its pack. The ID is a hash over the segments, so without them `export` and `verify` could
  not prove a recording, and one run in 2,000 is kept, so the stores' disks are mostly the segments of runs that pass.
- The manifest does not hold the hashes of blocks. Compressed bytes may change with the library's version, and hashing decoded
  events would make every seal read bodies.

## Compressing the published index

The index was the largest part of a kept run after its segments. Level 1 of zstd leaves 45 to 56% of three indexes, and level 9 leaves 37 to 46%. The chunks are compressed at the fastest level, and the cache holds them
decompressed, so that a read still takes only the bytes that it needs. Packs gain under 4% from a second compression.
