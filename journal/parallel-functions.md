# Parallel functions that allocate, and the cost of turns

Measured on 4 cores of a shared 32-core virtual machine, at a load average of 30 to 170.

## Problem

Threads [take turns](threads.md), so six that compute take as long as on one core. A function could run beside the others only if it allocated nothing, since the order of allocations decides addresses.
That excluded `inflate`, xz, bzip2, Zstandard and PBKDF2.

## Designs

The shim now hooks the whole allocator. Inside such a function each allocation is a pair of events, between which the thread holds the run lock. Replay needs nothing new: it runs each part in one piece.

| Design | Result |
|---|---|
| No run lock for allocations, relying on glibc's own locks | 1 of 8 replays of four compressing threads failed, against 0 of 8 with the lock. Rejected |
| The run lock for each allocation | Enough for the compressors. But PBKDF2 allocates twice in each iteration, and took 2.1 s for what the next design does in 0.5 s |
| The same, but the function keeps the last four small blocks that it has freed, and reuses them without the lock | Kept |

The first two are `call_with_run_lock` without its events, and `MAX_CACHED_BLOCK_SIZE` of 0. All 21 recordings of these functions beside signals, forks, `tracemalloc`, damaged input, and the threads of `xz`, `zstd` and `mksquashfs` replayed.

PBKDF2 first fetches its algorithms from tables that all threads share, under read-write locks that have no hook. So it keeps the run lock for its first 4,096 allocations.

Designs that were not built:

- **All code that runs without the interpreter's lock.** Extensions share data through atomics and spin locks, which no hook sees. That is what made [a recorded lock order](threads.md#options) fail in 60 of 60 replays of Node.
- **A private heap for each function.** Blocks outlive the call, and are freed by other threads.
- **Java, Go and Node.** Their threads share a heap through generated code and the collector's barriers. Six computing threads still run as on one core, and nothing exact is known that would change it.
