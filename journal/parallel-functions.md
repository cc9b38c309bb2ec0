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

## Long calls

Replay runs a parallel function in one piece at its start. Its stall timeout came from the time of the next event, which is another thread's, so a call of over 20 s was reported as a divergence.
The timeout is now 100 times as long inside such a function. A process may also exit during the call, which replay still finishes, so PBKDF2 keeps the run lock above 5 million iterations and is preempted at its allocations.
Running the function at its end instead would skip an unfinished one, but adds a state to threads that copies and checkpoints must carry, and was not built.

A thread that changes the input during the call still makes replay diverge. Hashing and `deflate` have always had that limit, and the script's own result is then undefined, so the compressors stay parallel.

## Results

Six computing threads beside a 5 ms timer, natively and with the builds before and after, alternately, three times each.

| Program | Native | Before | After | The timer's longest delay in ms: native | Before | After |
|---|---|---|---|---|---|---|
| Python, lzma | 1.2 to 1.6 s | 4.8 to 7.7 s | 1.8 s | 119 to 170 | 598 to 867 | 198 to 224 |
| Python, PBKDF2 | 0.9 to 1.2 s | 3.8 to 4.9 s | 1.4 to 1.5 s | 10 to 13 | 32 to 38 | 13 to 32 |
| Java | 1.3 to 1.7 s | 4.6 to 7.1 s | 5.1 to 5.9 s | 6 to 8 | 24 to 49 | 21 to 35 |
| Go | 0.9 to 1.0 s | 4.5 to 5.4 s | 4.9 to 5.6 s | 9 to 12 | 35 to 62 | 50 to 62 |
| Node | 1.1 to 1.5 s | 4.5 to 5.7 s | 4.7 to 5.1 s | 3 to 5 | 42 to 126 | 102 to 133 |

**Go, Node and lzma miss the target of 50 ms,** which lzma does natively too. Five more pairs for Node gave 34 to 147 ms before and 32 to 86 after, so it has not changed. Its first interval includes creating the workers.

Lost updates in percent, in one run of 20 s each. All nine recordings replayed. With Python and 10 ms, two recordings of 8 s with the earlier build had lost 0 of 211.

| Window | Java: native; recorded | Go | Python |
|---|---|---|---|
| 50 µs | 1.8; 0.85 | 6.4; 2.7 | 0; 0 |
| 1 ms | 4.0; 2.6 | 3.5; 2.8 | 0; 0 |
| 10 ms | 7.2; 6.5 | 9.1; 5.6 | 8.9; 7.6 |

## Pollers

Eight threads each send Redis one request at a time. Over loopback the cores were idle for 25 to 50% of the time, as threads slept for the run lock, whose turns last about 10 µs.

| Change | Requests, as a multiple of those without it |
|---|---|
| A thread whose call returns spins for 40 µs, if the lock was also contended in the last 0.5 ms | Three pairs each: Go 0.9 to 1.9, Java 1.0 to 2.0, Node 0.8 to 2.1, Python 1.1 to 2.4. Kept. A rare contention does not spin, so a window of 50 µs is still interrupted |
| Spin for 300 µs instead | 0.6 to 0.9 in Go and Java, and 1.0 to 1.6 in Node. Dropped |
| Go's clock reads get the form that the shim can patch | Not measured alone. It removes two or three traps from each request |

| Percent of the native rate | Go | Java | Node | Python |
|---|---|---|---|---|
| Round trip of 2 ms through `testbed/cmd/delayproxy`, two rounds | 77, 89 | 77, 79 | 83, 68 | 98, 87 |
| The same with 0.4.0 | 80, 95 | 73, 88 | 83, 82 | 96, 98 |
| Loopback, three rounds | 35 to 69 | 18 to 27 | 11 to 16 | 136 and 226, in two other rounds |
| The same with 0.4.0 | 32 to 45 | 32 to 38 | 15 to 19 | not measured in those |

**Over loopback Go, Java and Node miss the target of 70%, and Java and Node are slower than with 0.4.0,** which had no queue. The queue is the likely cause: in a trace of Java, three of the eight threads made all requests while the others slept in it.
The runs last 2 or 3 s, so they also include the compilers' threads, which natively have cores of their own. Neither cause was isolated.
