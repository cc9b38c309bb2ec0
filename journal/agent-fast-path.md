# Two million accesses a second on one core

[recording-at-scale.md](recording-at-scale.md) ended at 1.2 million accesses/s per core, with a load that could not offer more. Current figures are in
[these measurements](earlier-measurements.md#recording-performance). All machines are 32-vCPU AMD EPYC virtual machines. "Idle" means that nothing else ran; "shared" means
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

By itself, idle, three alternated runs at 2.17 million accesses/s, commit e07b09b against the same commit with the library: **1.25 to 1.35 cores with the library, 1.07 to 1.11 with the
matcher**, and 4% fewer bytes. Hand-written entropy coding on the only copy of every event is a risk, and it stays only because the library misses the target by a fifth.
Random bodies are decoded by the library and by the `zstd` command in a test, and there is a fuzz target. Commit e2fd307 is the last with the library.

## Smaller changes

| Change | Result | Kept |
|---|---|---|
| One processor instead of two (shared, three runs each) | 406 to 430 ns per access instead of 443 to 453, but a p99 of 87 to 94 ms instead of 59 to 62 | no: the agent now stays at two above 0.8 cores |
| Batches of 256 KiB, which fit the L2 cache | 3% less time with one processor, none with two; 2% more bytes | no |
| Batches of 2 MiB | Within the noise (416 to 578 ns); p99 10 ms higher | no |
| Look up the candidates of 64 buffers before matching any, so that the cache misses overlap | 107 to 111 ns against 103 to 105 alone; within the noise in the agent | no |
| Copies of fixed size and branch-free varints in the transcoder | 65 to 68 ns against 61 to 64 | no |
| `GOGC` 300, smaller tables for small bodies, no Huffman table for few times (together) | 400 runs: 1.0 to 1.3 cores at 1.1 to 1.8 million/s, from 2.0 to 2.1 at 2.0 million/s; not alternated. Memory doubled, to the limit of 200 MiB | yes |
| Four concurrent links of blobs per stream | 400 netmiko runs, one pair: p99 138 ms against 134 | no |
| Runs share the lookup of a mapped file | 400 netmiko runs: p99 132 to 156 ms, from 134 to 224; not alternated, so no gain is shown | yes: it saves about 30 opens per start |

What remains is flat. The result is at the target, not clearly below it. Not tried: transcoding from the ring without the private
copy (4%), and passes every 50 ms. A run's link and its first segment are two round trips in turn; sending them together would let a dead host leave a segment without its code.

## Fleet

The order was 150 agents on one machine, 21 machines, and then 513.

- 200 agents on 16 shared cores, without priority over their 1,200 scripts, refused dozens of them.
- The first rounds with groups of stores offered 164 MB/s per group on a fixed schedule. Backlogs overran it, so the runs overlapped, and they were discarded. They showed that a store with
  one saturated core confirms less (about 50 MB/s), partly because it also pulls from its peers what the agents are still sending, and that an agent with 20 such runs reached 268 MB.
- The check of each run makes the stores repack and index its sample, which competes with the tail of that run and the start of the next. The manual's window avoids the first only.
- 15 million accesses/s had not been sustained with one group, at 200 to 250 MB/s per store. With four groups it needed no further change. One and two groups were not tried again at that rate.
- Growing the fleet from 513 to 1,000 machines took 11 minutes instead of the 6 that were planned, which used up the budget for machines before that load ran.

## The remaining delays

- **The 740 ms during a catch-up** did not recur at half the rate on 10 cores. With all stores on tmpfs, the worst second of 60 had a p99 of 67 ms. With one on a shared disk, the worst of 120 had 194 ms.
  That second, near the end of the catch-up, also had that store's slowest syncs since the start (6 ms on average, against 2). This points to the disk and not to the protocol, but does not prove it.
- **One script on empty stores** waits for the first upload of the interpreter and its modules to three stores. That takes the agent 0.5 CPU seconds, a third of it SHA-256, since the content is hashed twice for each store.
  The same script on stores that have its code has a p99 of 78 ms. Hashing once could save at most that third, so it was not built.
- **400 runs** have a flat profile: compression is 18 to 34%, the drain loop 25 to 33% and system calls 10 to 15%.
- **The tighter memory bound costs nothing measurable.** Three alternated runs against commit 80cb96d, on 32 vCPUs that waited 120 to 280 s per minute for their host: `burst` took 1.36 to 1.49 cores before and
  1.40 to 1.46 after, at a p99 of 87 to 149 and 77 to 89 ms. `burst-runs` took 1.62 to 1.97 and 1.69 to 1.85 cores, at 88 to 123 and 78 to 121 ms.

## Slow links

A host lost 899 ms of its tail with slow links and one store down. The agent took any confirmation that was 60 ms old for overload, and then sent only every 200 ms. With a round trip over 60 ms that was
permanent, and whatever waited in the agent died with the host. The rule also explains a p99 that is either under 100 ms or over 250 ms, as on 1,000 machines. Now the round trip of the probes is subtracted, and the wait grows with the lateness.

Six typical scripts, one store down, a proxy that delays each direction by 40 ms, on a machine at a load average of 85; three runs each, at the same time:

| Link | p50 and p99 of release 0.1.0, ms | Now |
|---|---|---|
| No loss | 128 to 132; 221 to 230 | 106 to 108; 149 to 189 |
| 1% of the writes are held for 280 ms, as by a retransmission | 142 to 151; 468 to 486 | 113 to 119; 394 to 554 |

The second row remains, and the 899 ms were not reproduced. With one store down every retransmission on either connection delays the quorum, and two in a row take 600 ms plus the round trips. Only a second connection to each store would hide that.

## A target of 0.6 cores

Not reached. An idle machine, `host.sh burst` at 2.0 million accesses/s, three alternated runs; CPU time per access and peak memory:

| Agent | ns | MB | Bytes per access |
|---|---|---|---|
| Release 0.1.0 | 538, 533, 503 | 100 to 105 | 15.4 |
| With chained segments | 569, 551, 524 | 118 to 127 | 15.4 |
| The same, with a timer slack for the runtime's monitor | 552, 594, 542 | 98 to 139 | 15.4 |
| The same, with the zstd library instead of `matcher` | 659, 639, 604 | 175 to 208 | 16.1 |

**The hand-written zstd writer stays:** it saves 16, 7 and 10% of the agent's CPU in those pairs, 14% between the medians. The agent is 4% slower than it was. The two scripts of the sample run are chained, which explains about half of that.

In a profile at a quarter of the rate, the transcoder was 18%, copies 10%, matching 23%, entropy coding 15%, the kernel 14%, and hashing and encryption 5%. The target needs a third less, so it needs most of the compression to go.

| Idea | Result |
|---|---|
| A timer slack of 500 µs for the runtime's monitor thread, whose sleeps were 5% of that profile | Nothing at the burst, where the process is rarely idle. With six typical scripts, 0.031 to 0.033 cores instead of 0.038 to 0.045, which pays for their chains (0.1.0: 0.030 to 0.036). Kept |
| Do not chain the remainders between the full segments of a busy stream | They were 4% of that profile. Kept; not timed by itself |
| No Huffman coding of literals | About 20 ns of 145 for encoding, but 18.6 bytes instead of 14.1 |
| Matches of at least 8 bytes; no search in fewer than 64 literals; a quarter of the tables; no extension backwards | Each within the noise of 142 to 166 ns, and 2 to 5% larger |
| A private format that stores a message as a reference or a difference, without zstd's sequences | Not built. Finding the repeats would cost the same, so it saves at most 14% |

`host.sh store-loss-70`, with all three stores on one disk, alternated three times in each of two sets. No run had a gap or a stall, and all counts and replays agreed. Ten minutes were not run.

| Set | Commit | Agent cores | p99, ms | Worst second's p99, ms |
|---|---|---|---|---|
| 1, on a contended host | ca6a366 | 1.14, 1.02, 0.97 | 107, 65, 60 | 720, 100, 336 |
| 1 | 93407ba | 1.15, 1.08, 1.01 | 141, 105, 98 | 245, 274, 246 |
| 2 | c79cf70, which has chains | 1.08, 1.05, 1.07 | 65, 64, 64 | 86, 181, 82 |
| 2 | 5a1d4db, whose stores also pack a run while it goes on, and have an archive | 1.08, 1.05, 1.07 | 71, 73, 93 | 291, 370, 387 |

The last row was slow in its 10th and 22nd second in every run, before the store was killed. The cause was not isolated.
