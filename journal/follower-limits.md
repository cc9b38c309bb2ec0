# The limits of one follower

**Question.** The burst has 2 million accesses/s, and the fleet-wide run 360,000 with about 735,000 processes in its hour. What does the follower cost on such traffic, and what would dividing it gain?

Everything here ran on four cores of a busy machine, and every figure is from one execution unless it has a range. **E** marks an estimate. Neither workload was run at its full size.

## Where the time goes

The mixed run had 80 scripts and 3.9 million accesses. The burst had 34 scripts at 5,000 accesses/s on two Redis servers, and 7.3 million accesses.

| CPU µs for each access | Mixed run | Burst | Belongs to |
|---|---|---|---|
| Pack | 2.7, of which chained segments 1.7 | 0.6 | A stream |
| Secrets | 1.7 | 1.6 | A script |
| Scan: reading, descriptors, decoders, history | 3.5 | 2.7 | A script, with tables that all share |
| Matching and inference | 1.3 | 4.1 | A key, or a server if requests are pipelined |
| Compiling and the order log | 1.1 | 1.4 | The period |
| **All** | **10.3** | **10.4** | |
| Cores at full size (E) | 3.7 for the fleet-wide run | 21 | |

The profiles are flat: no function of the index has over 4% by itself, and the largest ones wait for memory.
A burst of 15 million accesses in 66 s left the index 42 s behind, beside the scripts on the same four cores, with 1.8 GB. Its replay of two scripts waited 36 s for the index.

## Traffic that it handles badly

`go test ./internal/analysis/causal -run '^$' -bench Follower -benchtime 1x`. The index alone; the first four have 400 scripts on 20 hosts and 2 million accesses in about 50 s.

| Traffic | CPU µs for each access | Index bytes for each | Live MB | Cause |
|---|---|---|---|---|
| Zipf keys | 5.6 | 16 | 308 | |
| One key that all write | 7.1 | 22 | 245 | One search, on one core |
| One busy undecoded peer | 16.8 | **181** | 485 | Up to 16 timing edges into each request |
| Clocks that are known only to 50 ms | **18.4** | | | No period ended. Each of four tries had an edge that led backward, and inferred everything since the start again |
| A million Zipf keys, 8 million accesses | 6.1 | 18 | 688 | The history, which is bounded |
| 100,000 short processes | 29 | 15 | 120 | About 120 µs and 1.2 kB for each process |

The last two tries of a period have four and five times its events, so inexact clocks multiply memory too. A request that stays open for minutes was not measured.
In the burst, 4,943 of 4.7 million edges were rejected for a cycle, against none in the mixed run.

## Dividing it

It was **not built** then; [follower-tasks.md](follower-tasks.md) has what followed. The plan had assumed that 87% of the work belongs to one stream. That share includes the scan, and was measured without hot keys.

| Design | Share that it moves: mixed; burst | Best gain | Obstacle |
|---|---|---|---|
| Stateless calls that pack a range of one stream, on any store | 26%; 6% | 1.4; 1.06 times | None in principle: the same bytes from any machine, and a slow call can be repeated |
| The same for the secrets of a script, from a saved scan | With the pack 43%; 21% | 1.7; 1.3 | Children need the descriptors of their parents |
| One follower each for the pack, the secrets and the index | The same | The same | Each publication waits for two more round trips |
| The scan on workers too | 77%; 47% | 4.3; 1.9 | Labels, addresses, Redis scripts and kernel evidence are shared, and about 100 bytes for each access cross the network |
| Inference on workers too, by part of a component | 89%; 87% | 9; 7 | Its passes share surveys and the past of each key, so a period needs about six exchanges |
| Periods on different machines | All | Linear | A period needs the history that the previous one leaves. Without it, values prove less |

Only the last two reach 3.5 times on four machines in the burst, and each is a redesign of the builder. The fleet-wide run needs none of them for its accesses, but its processes are another limit.

## What was built

| Change | Gain by itself |
|---|---|
| An index that is behind gets 10 s at a time. The pack and the secrets go first, for every request | In the burst above, the pack of the failure was published 36 s before its index. Before, an extension served no request until it had caught up |
| An extension does not encode and parse the manifest, looks an ended process up once, and shares its lists | With 300,000 ended processes: 0.6 to 0.8 s instead of 1.5 to 2.3 s, and 590 MB instead of 640 |
| The state is uploaded beside the other work | The upload was half of the pause: 3.5 of 7.0 s for 56 MB |
| `base/snapshot` follows precomputed layouts | A state of 17 MB takes 0.65 to 0.74 core-seconds instead of 0.88 to 0.95 |
| A filter of 65,536 bits for the hints of secrets, and no copies of a request to test its name | The secrets take 6.0 to 6.4 core-seconds instead of 6.6 to 6.8 in the mixed run, and 9.6 to 10.4 instead of 11.1 to 12.3 in the burst |

**Failed:** remembering the secrets of file contents by hash gained nothing. The time in regular expressions is 1.8 ms for each PostgreSQL greeting, whose `session_authorization` is a hint for twenty patterns and whose key differs each time.

**Wrong guess:** ended processes were thought to fill the follower's 3.1 GB in the typical run. They take 2 kB each, or 0.2 GB there. The bounded history of keys is larger.
`run indexed` now logs `live_heap_size`, so the next full run will show the rest.

## One format for segments and the pack

In the mixed run the segments have 22 bytes for each access, and the pack 25. Reading a process from the pack takes 0.25 µs for each of its accesses.

| Design | Bytes for each access | Reading one of the 8 scripts of a host | |
|---|---|---|---|
| Both, as today | 47 | 0.25 µs for each of its accesses | |
| Segments alone | 22 | 14 µs (E): the whole stream, at 1.7 | Ten scripts of the typical run would need 70 core-seconds (E) |
| The pack alone, once it is complete | 25 | 0.25 µs | A derived object would replace saved data, against invariants 3 and 6 |
| Agents write blocks by process | Over 25 (E) | 0.25 µs | A block of 10 s cannot be saved within 35 ms, so the short segments remain |

Neither was built. The two formats stay.

## What stands in the way

[The index of dense traffic](dense-index.md) has since changed the burst, the clocks and the undecoded peer.

- **The burst** needs 21 cores in one process, and its shortest step has 16 million events. Expect the index at about a third of real time on 8 cores, and over 4 GB (E).
- **The fleet-wide run** ends with 1.5 GB for its ended processes, and about 9 s to seal and publish a failure (E, from 3.6 s for 300,000). The manifest, the pack's table and the metadata must become incremental.
- **Inexact clocks** need a boundary that follows the edges process by process, and **a busy undecoded peer** a chain in place of its timing edges. Both change `causal.Version`.
