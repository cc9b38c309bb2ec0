# The index of dense traffic

**Problem.** [One follower](follower-limits.md) needed about 8 µs for each access of the burst, which has 2 million a second. On separate machines it used 3 of 8 cores, and was 89 s behind after 110 s.
The targets are a lag under 30 s, 4 GB, and 3.5 times the throughput on 4 times the machines.

**Result.** The index of the burst takes 4.5 to 5 µs for each access and 3.1 GB. That is still 9 to 10 cores, and only an eighth of it can move to other machines. **The lag and the scaling are missed.**

Everything here ran on four cores of a machine whose load average was up to 85, so CPU times vary by a tenth. **E** marks an estimate.

| Load | What it is |
|---|---|
| Recorded | `mixed --hosts 3 --duration 25 --burst 5000`: 8.6 million accesses on 3 Redis servers, by scripts that were often preempted |
| Generated | `BenchmarkBuild -load burst -events 28000000`: 400 scripts and 20 servers at the full rate for 7 s, with the true order. The memory includes 0.3 GB of the generator |
| Mixed | `mixed --hosts 4 --duration 45 --speedup 20`: 2.7 million accesses and 4,802 processes |

## Before and after

With `GOGC=40`, as in a follower. Ranges are three alternating executions, and the others one.

| | Core-seconds | Seconds | Peak GB | Rejected edges |
|---|---|---|---|---|
| Recorded, before | 95 to 100 | 31.5 to 32.9 | 1.8 to 1.9 | 40,294 of 5.8 million |
| Recorded, after | 39 to 43 | 10.9 to 12.1 | 1.5 to 1.6 | 769, before the last three changes below |
| Generated, before | 119 | 37.2 | 5.8 | 0 of 8.0 million |
| Generated, after | 65 | 17.6 | 3.1 | 53 |
| Mixed, before | 19.2 to 20.9 | 5.7 to 6.3 | 0.66 to 0.69 | |
| Mixed, after | 18.1 to 20.2 | 5.1 to 5.7 | 0.70 to 0.72 | |

In the generated run no `proven` or `likely` edge is reversed. The reversed guesses rose from 14,972 to 15,433. The index still has 16 to 17 bytes for each access.
`ordercheck` prints the same rows for the same 46 recordings, and the digests of all scenarios are unchanged. Those are too small for the new paths, which `dense_test.go` covers.

## Each change

One execution each of the recorded load, with the default `GOGC` and on a less busy machine.

| Change | Gain by itself |
|---|---|
| Flat tables for the history. A period sorts its keys once instead of in each of five passes. One label for a key of all servers. A parallel key index | 80 to 77 core-seconds. Compiling 2.5 to 1.0 s |
| Writes are inserted instead of searched, with shorter steps and independent servers (one commit; the search was 23.5 core-seconds and the comparison of servers 4.1) | 77 to 41 core-seconds, and 40,294 to 5,124 rejections |
| A dead end undoes the last insertions | 5,124 to 769 rejections |
| A key takes the inserted order if that is valid | Its search took 4.9 instead of 6.3 of about 95 core-seconds in a generated run. One bad spot still sends a whole hot key to the search |
| A period's graph is written beside the next step, with keys loaded in order and prefetched | Nothing measurable on four busy cores: 28.2 s before and after in a generated run. It is meant for machines on which serial sections leave cores idle |
| The processes of the metadata are columns, and periods are longer with many processes | Not measured. The benchmark of 200,000 processes timed out |

### Pipelines without a search

The search interleaves all keys of a store, and backtracks whenever overlapping pipelines contradict its estimates. If every value has one write, the only choice is the order of the writes of each key.
`infer.PipelineOrder` keeps the earliest possible time of each operation. To put one write after another, it raises all that follows to a single value. That visits each node once, and finds a cycle exactly.
The times only replace the estimates of the rules for one key. So the grades rest on the same evidence, and windows, barriers and the review of parts are not needed.

**Failed:** forcing a write into its list at a dead end, whatever the replies. On a cold key that moved it by seconds, every later insertion dragged thousands of nodes along, and 9 s of the burst took 930 core-seconds.

**Still worse than the search** where that succeeds: a generated run of 0.25 s had 12 rejections against none, from dead ends that no retry resolved. The cause was not found. The test uses 0.5 s, which has 2.

### Memory

A step of 4 s with a margin of 4 s held 8 million operations, and a step of 16 s at the start of a burst would have held 20 million (E). Steps are now at most 4 s and independent of the periods, and shrink with their margin to 1.6 s and 0.6 s in the burst.

**Wrong guess:** the history was thought to be bounded. It was kept by key, across all servers, and evicted only keys that nothing used. In the burst some server uses nearly every key in every period.
Servers that have often ignored each other's writes are now independent: each has its own history, and they are not compared again.

**Failed:** loading only 5/16 instead of 1/2 of the margin. It would save 7% of inference (E), but gave an edge that rests on a length a higher grade than the whole run does.

## Dividing it

| µs for each access of the generated load | |
|---|---|
| Scan | 1.4 |
| Loading and compacting the history | 0.8 |
| Inference | 1.5 |
| The graph: key index, compiling, sweep | 0.6 |
| The collector and the rest | 0.5 |

| Design | Why not, or result |
|---|---|
| Periods on different machines, from a summary of their predecessors | The summary is the compacted history, which needs the scan and the tables: 2.2 µs stay on one machine. Without it a rarely written key, as in a lost update, loses its edges. And a boundary depends on the inferred edges, so a period cannot start before the previous one has ended |
| Keys on other machines | They would move 0.7 µs, and cost 0.3 to pack and send (E) |
| The scan of each script as a task | It would move about 1.0 µs (E), and is the next step. The kernel's evidence, which has pointers into the descriptor tables, must first become a list to which a task can append |
| **The graph as a task** | Built. It moves 0.6 µs, so any number of machines gain at most 1.14 times (E). A task has two threads, and so a graph stays local if one has delayed the next period |

So a failure's tail still waits for the backlog. Skipping it would need an index that lacks periods, which a later build would not equal.

## Traffic that it handled badly

`BenchmarkFollower`, one execution each.

| Traffic | µs for each access | Bytes for each | |
|---|---|---|---|
| Clocks that are known to 50 ms | 19.7, now 10.5 | 22 | Every period now ends at the first try in the test |
| One busy undecoded peer | 17.6, now 8.5 | 181, now 82 | At most two timing edges for each request, from 16,384 on |
| A request that stays open for four minutes | 5.51, against 5.47 without it | 18.2 in both | 145 MB in both |

**Clocks.** The expected fix was a boundary for each process. But true edges alone close within the clock error, host by host. It was the guesses, which follow the estimated clocks, that led ever further together with them.
The boundary now disregards the guesses if it cannot close otherwise. The next period can still find a true edge that leads backward and is rejected: 2 in a test of 8,000 requests.
An edge that holds a reply after the boundary can also close a cycle of listed edges with guesses before it. The gates have no cycle.
Closing over the sends of the targets, and rejecting such guesses, did not remove those cycles (f730151c, removed in be1b8d47).

**The undecoded peer.** With the guesses, as many orderings are found: 99.44%. Without them the share falls from 92% to 71%. Most remaining edges are `send_order` and `send_delivery`.

## Not done

- An ended process still takes 0.9 kB.
- The metadata has about 90 bytes for each running script and period, which is 100 MB after an hour of 3,000 scripts (E). Each publication writes it whole.
