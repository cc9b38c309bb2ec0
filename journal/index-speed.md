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

**What remains.** The target is missed: 13.6 million events per second, with 19 of 32 cores busy on average. Real recordings gain less. The one of
300 million events was timed only on a shared machine (load average 30 to 55, single runs): 84 s before and 62 s after. Inference took 27 s before
and 19 to 23 s after, so the rules on the busiest key remain its longest serial part. Compilation holds a whole process
in memory, which limits its workers; compiling by window would not. A sixth of the scan decodes events into new 112-byte structures that
`event.Reader` does not allow it to reuse. Neither was tried.
