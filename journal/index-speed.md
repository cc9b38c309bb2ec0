# Speeding up and publishing the causal index

**Problem.** The target is 20 million events per second in 4 GB. The build reached 6.5 million on generated events. A recording of 400
real processes and 300 million events took 99 s on a shared machine, and every engineer built the index again.

**Roofline.** On 32 cores the target allows 1.6 µs of CPU per event with no serial part. The real recording took 2.0 µs: scan 232 s,
inference 178 s, compilation 103 s and sweep 76 s. The scan already ran on every free core. The other three used 3.6, 11 and 3, so
the serial parts came first. Memory bandwidth is not the limit: the build decodes 34 GB of events and spills a similar amount.

**Method.** Three alternating runs of `BenchmarkBuild` at c00fc9a and 535d19e on an idle 32-core machine; the median and the range at
300 million generated events. Each change affects one stage, so the time of that stage is its own gain.

| Stage and change | Before | After | CPU before, after |
|---|---|---|---|
| Scan: one shared cache of labels | 8.0 s (7.1 to 10.2) | 7.1 s (7.1 to 7.6) | 204, 181 s; within the noise |
| Inference: helpers for the busiest keys, and a queue by size | 11.4 s (11.2 to 16.1) | 5.2 s (5.1 to 5.5) | 93, 91 s |
| Compilation: no maps, no sort of steps | 8.1 s (7.9 to 8.4) | 5.8 s (5.5 to 6.3) | 89, 86 s |
| Sweep: parallel windows | 17.9 s (17.4 to 19.5) | 3.0 s (2.9 to 3.3) | 47, 54 s |
| Whole build | 46.5 s (45.3 to 53.2) | 22.0 s (21.7 to 22.5) | 395, 417 s |

30 million generated events went from 4.7 to 3.6 s, and a real recording of 42 million from 6.2 to 5.1 s. On real recordings of
60 and 300 million events, hashes of all edges (23 and 119 million), of their gates and of a plan for 10 scripts are equal before and
after; on the smaller one also with a single window. The property test with wrong edges now uses windows of 2 to 32 events.

**Sweep.** A prefix of every process that is closed under predecessors cannot be crossed by a cycle, so the windows between such cuts
are independent. A cut starts at an instant and grows to its closure; compilation notes what each prefix needs, so only the
added steps are read. Two things outlive a window:

- *Slots.* Nodes are divided among 32 shards by process. A window buffers its instructions and passes through the shards behind the
  previous window, so 32 windows assign slots at once and the format is unchanged.
- *Open effects.* Cutting only where no request is outstanding was rejected on paper: an asynchronous client has no such point. A window
  instead assumes that nothing is open, and is swept again if the previous one ends otherwise. That is always correct, and sequential
  where it happens at every cut. Its frequency with pipelining clients has not been measured.

**Inference.** The busiest of 100,000 Zipf keys has about 8% of all operations. Splitting it by time would change the evidence, such as
whether a value is unique, so the rules stay on one thread. Eight threads load the key into buckets of time and sort those, and
another stores the edges. The earlier semaphore was first in, first out, so all small partitions waited behind a large one; a worker
now takes the largest partition that fits. These parts, the huge pages and a cached search for the writes of a value were measured only together.

**Compilation.** Maps of labels took 26 of 86 sampled CPU seconds on the real recording, but two runs without them took 74 and 100 s of CPU against 103 s,
and generated events gain almost none. The gain in time is therefore that smaller buffers and a larger budget admit more workers.

**Wrong guesses.** The sweep was taken for the main cost, but on the real recording inference was twice as long (50 s and 25 s). The shared
label cache was expected to save a tenth of the scan; its own cache misses cost most of that. Total CPU time did not fall.

**Publishing.** The index of the real recording is 4.6 GB, twice its stored events, so downloading all of it could take longer than a build.
It is saved in chunks of 2 MiB that are fetched and verified when read: `why` needs a few, and a replay starts on the first. The store builds it
in a child process, because a decoder that panicked on recorded bytes would otherwise stop each store in turn.

**What remained.** The target is missed: 13.6 million events per second, with 19 of 32 cores busy on average. Real recordings gain less. The one of
300 million events was timed only on a shared machine (load average 30 to 55, single runs): 84 s before and 62 s after. Inference took 27 s before
and 19 to 23 s after, so the rules on the busiest key remain its longest serial part. Compilation holds a whole process
in memory, which limits its workers; compiling by window would not. A sixth of the scan decodes events into new 112-byte structures that
`event.Reader` does not allow it to reuse. Neither was tried.

## Second round: real recordings

**Problem.** The work above was tuned on generated events. On a recording of `testbed/cmd/load` (400 processes, 100,000 Zipf keys, 30% writes)
the build made 5.9 million events per second on 32 cores, with 8 to 17 cores busy.

**Roofline.** 20 million events per second allow 1.6 µs of CPU per event on 32 cores. Only reading the pack (hash, zstd, decoding) takes
0.1 µs. The build took 1.5 µs, a third of it in the kernel, so the first measurement was of the kernel. With 16 threads on ext4:

| Operation | CPU per byte |
|---|---|
| Writing to the page cache in pieces of 16 KB, and freeing it | 1.3 ns, and 0.3 ns |
| The same in aligned pieces of 256 KiB or 2 MiB, which get large folios | 0.4 to 0.6 ns, and 0.06 ns |
| Either, into pages that the virtual machine must first get from its host | 1.2 to 2.3 ns more |
| Reading pieces of 16 KB | 0.25 ns |
| Touching anonymous memory in small pages; in huge pages | 0.8 ns; 0.06 ns |

By the sizes of its records, a build of 300 million events wrote 29 GB, so bytes were the first limit. Writes to the index file are also serial,
because of the inode's lock: 5 GB into fresh pages are 14 s on their own. The third limit is the busiest key, with 6.1 million operations.

**Method.** Each row is one run of `BenchmarkBuild` on a real recording of 344 million events, on 16 cores, while other work used the other 16.
So wall times are noisy, and only the stage that a row changes says anything. The first row is a run of 30 million events, scaled to
344, because the old build needed more disk than was free. Each cell has the wall time and the CPU time in seconds.

| Commit and change | Scan | Infer | Compile | Sweep |
|---|---|---|---|---|
| Before (CPU only, scaled) | 243 | 149 | 72 | 64 |
| ec74d95: events and accesses reused; large writes; blocks packed by column; label numbers; programs merged in one pass, with implied steps | 9.5, 139 | 17.4, 116 | 8.3, 49 | 4.6, 58 |
| da26568: search without restarts, values by hash, counting sort, batches of edges (infer); pages of the index allocated in parallel (compile) | 8.5, 124 | 9.3, 76 | 3.6, 49 | 4.9, 64 |
| b3d98a7: lookahead in the search, parallel look-ups (infer); hash tables of live nodes (sweep) | 9.8, 144 | 6.2, 84 | 3.8, 49 | 3.5, 43 |
| Buffers in huge pages and reused, one-pass RESP parser (scan) | 8.2, 122 | 5.4, 68 | 3.6, 48 | 3.5, 45 |
| 4e1a7ee: prefetches | 7.4, 111 | 5.5, 72 | 3.8, 49 | 3.0, 38 |
| f7fc407: an eighth of the blocks in memory for a large run, and 13 instead of 11 million operations loaded (infer) | 7.0, 104 | 4.6, 62 | 2.9, 41 | 3.5, 44 |

The changes within one row and stage were measured only together. The hashes of all edges and gates (`-digest`) of recordings of 30 and 100
million events are equal before and after.

**Result.** Three alternating runs on an idle 32-core machine, in million events per second:

| Recording | Start | End |
|---|---|---|
| 30 million events, 91ac98b and ec8d7c7 | 6.4, 5.3, 6.0 | 17.9, 18.1, 19.1 |
| 100 million, the same commits | 5.5, 5.5, 6.4 | 22.3, 24.1, 23.6 |
| 100 million, f2e5ea5 and b3d98a7, on a busy host | 5.6, 5.9, 5.9 | 11.5, 9.3, 19.9 |

In the last row the cores waited 66 to 132 s for the host in every run but the fastest. At 100 million events the scan now takes 1.5 s on 28 cores,
inference 1.2 s on 17, compilation 0.7 s on 23 and the sweep 0.8 s on 17. With every core busy the same CPU time would give 35 million. The stages do
not overlap, the busiest key's search is serial, and so are the writes to the index file.

**Packing by column.** S2 had cost what it saved. A spilled block now stores, for each 32-bit word of its record type, only the low bytes that differ
within the block. That needs no knowledge of the type, and no branch on the data. An effect is stored as its difference from the request number, which
makes that column constant. A varint format for each type would be smaller still, but at 2 ns a field it costs more than a warm page.

**One file, many writers.** Writing 1.2 GB from 16 threads into fresh pages:

| Method | Time | CPU |
|---|---|---|
| `pwrite` under a mutex | 3.5 s | 3.9 s |
| After `fallocate` | 2.8 s | 3.1 s |
| Copying into a shared mapping | 1.0 s | 11 s; a full disk would be a SIGBUS |
| Reading the hole first, then `pwrite` | 0.7 s | 3.0 s |
| **`MADV_POPULATE_READ` in huge pages first, then `pwrite`** | 0.5 s | 6.2 s (0.9 s for reused pages, against 0.7 s) |

**The busiest key.** The guess was that the search was slow because its window is wide (27 operations). Counting showed 4 million dead ends for 1.4
million writes: it tried writes whose readers began after another write had ended. Such a write is now tried last. It is not removed, so that
a history with no valid order is searched as before. Splitting the search over time, with speculation, was then not needed.

**A stall in the wrong function.** The profile gave 7 s to the prologue of `traffic.Decoder.AddEvent`, which looked like false sharing. The instructions
were spills to the stack: a store into one of 512 partition buffers had missed the cache, and the store queue filled behind it. Go has no prefetch
intrinsic, and a load would block retirement, so `spill.Prefetch` is three instructions of assembly. The same prefetch gained nothing in the counting sorts.

**Pipelining defeats the windows.** With `-pipeline 16` on a saturated store, no cut can be closed: a request depends on one that was sent later, whose
batch depends on later ones again. The sweep is then one window, and takes 10 s for 27 million events. Adding each request's reply to the cut, so that
no effect is open at it, only failed sooner, and was reverted. What would work is to cut at an instant and to let each window rebuild the effects that
are open at its start; rejections and use counts would then have to be reconciled between windows. It was not built. In that recording 2% of the edges are
rejected: the order of a connection links requests on different keys, which are searched separately.

**Pipelining, again.** A new recording of 27 million events on 10 cores: scan 1.1 s, inference 1.8 s, compilation 0.4 s, sweep 9.3 s on one core, with 189,922 of 9.7 million edges rejected.
The guess was that the estimate of the effect, an eighth into the round trip, causes those cycles on a server that queues. It does not: at 0, 1/8, 1/2, 7/8 and the whole round trip,
172, 190, 189, 171 and 157 thousand edges are rejected, and the sweep takes 8 to 10 s each time. Its profile is flat (the maps of open effects are 15%, the slots 12%, the
search for the weakest edge 7%), so no local change comes near a factor of ten. Cuts fail because of entry gates alone: each hop may lead one round trip into the future. Dropping
the gates that cross a cut would close it, but leaves effects open there, which makes the windows sequential again. The target stays missed.

**The cost of the new edges.** Five alternating runs on 32 idle cores, on real recordings of 30 million events: 18.7 million events per second (18.2 to 19.6) at 80cb96d, and 18.1 (17.7 to 18.5)
at 7f0b9d3, which adds terminals, semaphores and the checks of the Redis decoder. The scan takes 0.59 s instead of 0.57 s, on 27 cores. Inference (0.44 s), compilation (0.28 s) and the sweep (0.29 s)
each keep only about 15 cores busy. The 100- and 373-million-event figures were not measured again.
