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

- The pack is built after the run ends, so the first minutes after a large failure are slow. Repacking while the run is going on
  would remove that, at 2.4 µs of CPU per event for the 1,999 of 2,000 runs that pass.
- The manifest does not hold the hashes of blocks. Compressed bytes may change with the library's version, and hashing decoded
  events would make every seal read bodies.
