# Two million accesses a second on one core

[recording-at-scale.md](recording-at-scale.md) ended at 1.2 million accesses/s per core, with a load that could not offer more. Current figures are in
[the manual](../docs/recording-performance.md). All machines are 32-vCPU AMD EPYC virtual machines. "Idle" means that nothing else ran; "shared" means
16 of the vCPUs, while builds and tests used the others.

## The harness first

- **The load.** One request at a time cost the scripts and their servers 54 µs per request, mostly in wakeups, so 32 cores were full at 1.17 million accesses/s.
  With 16 requests in flight the machine is half idle at 2.15 million. Each request keeps its own `send`, `recv` and clock read, so the agent's work per
  access is no less: 194 bytes of records instead of 170 to 185, because every `GET` now finds a value.
- **The delay** was that of each segment's oldest access, in buckets of 100, 150 and 250 ms. A run of 400 typical scripts has 150 segments, so its p99 was the slowest
  two, which are the start of the scripts. The target is about accesses, so the histogram now counts each access. **That alone lowers the figures**, the median by
  about 20 ms, and they cannot be compared with the earlier ones. Commit b98007b is the old agent with the new harness.

## Roofline

The budget is 500 ns per access, which is 2.5 events, 194 bytes of records, 66 bytes of columns and 15 bytes of segment.

| Step | Limit, ns per access | Before | After |
|---|---|---|---|
| Copy out of the ring, which another core wrote, and between buffers | 25, at 10 GB/s | 60 | 50 |
| Parse, check, normalize, encode | 30, for 200 instructions | 270 | 75 |
| Find matches | 35, for two mispredicted branches and a cache miss | 175 | 105 |
| Entropy coding | 35, for 11 literals and 2 sequences | 75 | 50 |
| SHA-256 once, AES-GCM three times | 20 | 30 | 25 |
| Kernel and scheduler | 20, for the writes | 100 | 75 |
| Rest | | 90 | 90 |

The limits are estimates. The other columns scale one profile each, on the shared machine, to 800 and 470 ns.

## Events

| Option | ns per access, ring to columns (shared, best of 60) | Kept |
|---|---|---|
| `ReadEvent`, `Normalize`, `Append` for each record | 150 to 160 | For the rare records |
| The same, tightened: no bounds checks, branch-free time varints, summaries only for the calls that have one | 135 to 177 | no |
| `segment.Transcoder`: one function from record to columns, for the calls of a script's loop | 69 to 75 | yes |

The guess was that a few lines were hot. The profile was flat: a dozen calls per event, each storing what the next one loaded. The transcoder repeats the
column layout, so a test and a fuzz target require its output to equal the general path's byte for byte. A cache from raw record to encoded bytes would have repeated nothing, but
raw arguments contain heap addresses, which vary in Python; it was not built.

By itself, idle, three alternated runs at 2.15 million accesses/s: **1.68 to 1.78 cores before, 1.18 to 1.22 after.**

## Compression

After that, the zstd library was 41% of the agent. Per access, its fastest level took 20 ns for the control column, 1 ns for the times and 207 ns for the payloads. It hashes every
second position, although the agent knows where each message starts. The library has no interface for matches found elsewhere, so `zstdframe` writes the frame and the
sequence tables, and the library still does the Huffman coding and all decoding. A private format would have been shorter, but every reader would depend on new code.

Real segments, shared machine, best of 10 alternated rounds; bytes and ns per access:

| Events | Library | `matcher` |
|---|---|---|
| The burst, one run | 15.4 B, 147 ns | 14.8 B, 104 ns |
| The same, one request at a time | 14.2 B, 126 ns | 13.2 B, 88 ns |
| The burst, a segment per script | 19.1 B, 199 ns | 16.8 B, 160 ns |
| Segments of 9 accesses | 36.8 B, 1,111 ns | 39.7 B, 262 ns |
| JSON messages of varying length | 22.4 B, 345 ns | 20.8 B, 326 ns |
| Importing netmiko | 19.4 B, 225 ns | 19.5 B, 237 ns |
| A shell loop of `head` and `grep` | 34.4 B, 531 ns | **36.4 B, 644 ns** |
| bash reading one byte at a time | 3.7 B, 72 ns | **4.4 B**, 69 ns |

So it wins on messages and tiny segments, and loses a little on process starts. What went wrong on the way:

- The first version made netmiko's segments 26% larger. It cut a repeated series of calls into a match per buffer. Trying the previous match's offset first repaired that.
- bash's one-byte reads were 6.0 B. Two changes to the matching of short buffers did nothing, because the bytes were in the times, which had been stored raw: in a tight loop
  they have little entropy. Huffman coding of all times would cost the burst 12 ns for 5% of its size, so a first block of 2 KiB decides.
- Other options, measured on the payloads alone: S2 15.8 B in 97 ns and Huffman alone 30.5 B in 116 ns, against 9.2 B in 207 ns.

