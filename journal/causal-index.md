# The causal index

**Problem.** A typical run has 300 million events and over 100 million edges. The index must find every cycle, give the gates of any subset
of processes, and fit in 4 GB, at 20 million events per second. A two-script recording must cost milliseconds.

**Decision.** Five stages pass fixed-size records through lists that spill to temporary files past a budget, so both sizes run the same code.
Four stages are parallel, by process or by key. The fifth, the sweep, is a depth-first topological sort that breaks cycles as it meets them and
writes the graph in that order. A plan is one pass over that log with vector clocks. Their components are independent, so passes of 16 columns
run in parallel, and one flag bit per component drops implied gates without keeping any history.

Requests and values are not stored, since they would repeat the recording. `history` and live replay decode the processes that they need again.

**Gating sends.** The first version held a send until the earlier *effect* was complete, which needs no extra node. With a write that lands between two
pipelined reads, both entry gates formed a cycle and both were dropped, although one is feasible. A send now waits for the earlier *entry*.

**The sweep is the bottleneck.** All figures are for 30 million generated events (12 million edges) on a 32-core virtual machine with a load
average of 70 to 100 from other work, so wall times are inflated and noisy.

| Version | Sweep | Plan for 10 of 400 |
|---|---|---|
| Live nodes in Go maps; varint log | 11.2 s | 1.9 s |
| Paged arrays with loads issued ahead; fixed-width log (index 375 to 435 MB) | 6.4 s | 0.8 s |
| The sweep keeps one counter per process; a second goroutine assigns slots in batches | 3.0 s | 0.9 s |

Most of the time is cache misses: an edge from a cold key starts at a node that was created long before.

Three alternating runs of each variant, in CPU seconds for the whole build:

| Variant | CPU seconds | Peak memory | Kept |
|---|---|---|---|
| As above | 64, 69, 69 | 1,539 to 1,664 MB | |
| Larger pages, and `GOGC=20` during inference | 64, 71, 67 | 1,183 to 1,475 MB | Yes, and tuned below |
| The same, with spilled blocks compressed by S2 | 64, 69, 72 | 1,233 to 1,260 MB | No: compression costs what the smaller writes save |

At 300 million events, one run each:

| Variant | Load average | Build | Peak memory |
|---|---|---|---|
| 8 million operations loaded at once, default collector | 40 to 100 | 112 s | 4.1 GB |
| 16 million, `GOGC=20` during inference | 95 | 113 s | 4.3 GB |
| 10 million, `GOGC=30` throughout, memory returned between stages | 50 to 100 | 126 s, of which the scan took 73 s | 3.2 GB |
| The same, with `GOGC=30` only after the scan (kept) | 30 to 40 | 38 s | 3.1 GB |

The load differs too much for these times to be compared; the memory can be. Of the 38 s, the scan takes 5, inference 11, compilation 7 and the sweep 15.

**What remained** ([index-speed.md](index-speed.md) continues from here). The target of 15 s is missed. The parallel stages need about 1 µs of CPU per event, which alone is 9 s on 32 cores, and the
sweep is sequential. Not tried: cutting the graph at sets that are closed under predecessors and sweeping the windows in
parallel, which needs a scheme for slots that outlive a window; and dropping an edge before the sweep when an earlier edge between the same two
processes implies it, which must be undone if that edge is rejected.
