# The throughput and the latency of the index

**Problem.** On separate machines the index of [the fleet-wide run](time-fleet-run.md) advanced at two thirds of real time, and that of the burst at a quarter. In the typical run a command waited 10.8 s, because two failures were indexed in turn.

Everything here ran on six cores of a machine whose load average was between 30 and 130. The same build took from 2.0 to 2.7 s for a step, so only executions that followed each other are compared. **E** marks an estimate.

## The benchmark

One machine cannot record 3,000 scripts. `mixed --hosts 10 --duration 200 --speedup 8` gave 11.7 million accesses and 19,422 processes, which `BenchmarkBuild -recording FILE` indexes in two ways.

| Load | Flags | What it has of the fleet-wide run |
|---|---|---|
| Wide | `-copies 15 -speedup 0.37 -steps 30`, from step 21 on | 3,000 scripts, and as many accesses in each step. Each copy has its own servers, and there are 2.7 times as many children |
| Hot | `-speedup 5.5` | The rate of each server, from 200 scripts |

It leaves out the rest of a follower: the pack, the manifests, the states and the saving of windows.

**Wrong guess:** the live heap was thought to be the decoded blocks of 3,000 readers. Those are freed at each pause. Most of its 5 million objects were checked paths and labels.

## Before and after

Three alternating executions each. The old build had `GOGC=100`, which is about its follower's limit, and the new one huge pages and a limit of 7.3 GiB, or 5.9 for the burst.

| Load | Before | After |
|---|---|---|
| Wide, steps 21 to 33, which stand for 52 s: seconds | 31.5, 32.5, 29.5 | 21.1, 22.6, 23.1 |
| Its core-seconds; those of the collector | 155 to 169; 21 to 25 | 111 to 120; 10 |
| Its allocation, GB | 36.7 | 24.7 |
| The generated burst, 7 s: seconds | 16.0, 14.7, 12.9 | 13.9, 15.0, 13.6 |

**So the builder alone is 1.3 to 1.5 times as fast, against an aim of 2, and in the burst no faster.** That short benchmark spends what it gains on the first touch of a larger heap.
The hashes of all edges and gates are unchanged for the hot load and for a recorded burst of 12.7 million accesses. `ordercheck` prints the same rows for the same 23 idle recordings.

## Each change

Times of single executions differ by less than the noise, so most gains are a function's share of a profile of the wide load, or its allocation.

| Change | Gain by itself |
|---|---|
| The history is merged once for each period instead of each step, and then in place | Its allocation fell from 23% of all to 15%, and then nearly vanished. Its tables keep their peak size |
| The checked paths and permissions of a process are hashes | Resume points take 1.3% of the CPU time instead of 3.1%. The heap loses up to 1.2 million objects |
| The kernel's evidence is matched while the history loads. Keys, components, transfers and contacts share one list of tasks | With the two above, the hot load took 14.0 s instead of 16.4. Matching used 4.7 cores instead of 1.7, and those passes 3.5 instead of 2.6 |
| Huge pages for the Go heap | 17.7 s instead of 21.9 for ten wide steps, once. In the hot load 4 and 14%, with a tenth less user time and more system time |
| A heap of constant size, three times the peak of the live one from 2 GiB on | With huge pages, the collector took 4.7 core-seconds instead of 10.0 for ten wide steps |
| A paused reader keeps the rest of its block | Reading takes 7.5% of the CPU time instead of 14%. With `-speedup 1.2` the scan took 5.7 s instead of 7.0. It holds up to 0.3 GB |
| A state is compressed in frames on all cores, and its resume points are encoded in parallel | 159 MB take 1.9 and 2.3 s instead of 4.6 and 4.8 |
| The windows of the index are saved beside the next steps, and a time slice does not end while a graph is being written | **Not measured.** With their pauses they stopped the builder for about 3 s of each period of 16 s, and for a second of each in the burst (E) |
| A graph becomes a task only if three further steps are waiting | **Not measured.** A builder that has caught up would wait for the task's two threads |

**Rejected:** one slice of the heap's size, to ask for huge pages. The runtime clears all of a slice if one of its pages has been used, so that could touch 10 GB. It was replaced by slices of 64 MiB before it ran in a follower.

## Failures in a row

Completing an index infers the whole last period, which is of no use for a later recording. The follower now skips or interrupts that for a recording which it has sealed unasked, once a later one is packed.

| Design | Why not, or result |
|---|---|
| The newest request first | A builder cannot go back, so the older one would need a state from minutes before |
| Always skip the older one | A command that has chosen it would build the whole index itself |
| **Skip it unless a command has saved `repack/ID/awaited`** | Built. In a burst on one machine two of four recordings were skipped. It saves nothing if the first is nearly done when the second is packed |

The two failures of the workload are 2 s apart, and their seals were 7 s apart. The follower had counted the publication of the first pack as the cost of looking for a failure, and so paused for as long again: 2.9 s in a local run. It now looks again after a second.

`why` waited 61 s for the seal of a run that had ended, probably because a seal waited for all pending publications. It now waits only for those that a command needs. Until the last recording is published, `why` also accepts an earlier one that has every failure.
`replay --from failure` does not, since it runs to the end of its recording.

## What stands in the way

| Obstacle | Measurement | Next design |
|---|---|---|
| The burst needs about 4.5 µs for each access, or 8 cores, in one process | A flat profile: the scan 30%, inference 30%, the history 17%, the graph 12% | The scan as a task, which moves at most a third |
| A component of under a million operations is one search | With clocks known to 5 ms, the hot load spends 28% of its time in that pass, on 2.4 cores | Scan the next step meanwhile. Its horizon depends on the period's boundary, and inference reads the scanners' state |
| A parent is read again for the descriptors of its children, from the last period on | 3% of the wide load | Keep its reader between steps |

Profile-guided optimization was not tried.
