# Packing and indexing while a run goes on

**Problem.** Right after a failure, a replay of ten scripts paid for the whole run. For a typical one (187 million accesses) that was about 615 core-seconds and a download of 13 GB.
The stores did the same work, but began 10 s after the run's end and took 56 s, and never began while a script was running.

**Where the time went**, from the earlier entries: packing about 250 core-seconds, the secrets 110, and the index 250 (scan 104, inference 62, compilation 41, sweep 44).
Sealing already starts from a checkpoint that is at most one pass of maintenance old.

**Roofline.** Twelve seconds on 8 cores are 96 core-seconds, so no tuning of 615 reaches the target. Spread over the run's hour they are 0.17 cores. What must be left at the failure is the
last seconds: 52,000 accesses a second at 3.3 µs, so 20 s of them are 3.4 core-seconds. The ten scripts' own events are a fortieth of the pack.

## Who holds the state

| Option | Outcome |
|---|---|
| Save the decoders' state with each window, so that any host can do the tail | Rejected. A dozen decoders, TLS and SSH sessions and chained segments would each need a format |
| A long-lived process beside one store, which readers ask for the tail | Chosen. Its loss costs one new pass over the run |
| Index only the selected scripts | Unsound: it implies 9 to 32% of their gates |
| Make only packing, the secrets and the scan incremental | It leaves 150 core-seconds that grow with the run. It is what a run that cannot be divided gets, less the scan |

A recording's process indexes change with every fork, so the state numbers processes by itself, and each period is renumbered in the recording's order. That makes ties break as in a batch build.

The tail must not change the state, or each command on a running run would cost a new pass. So the scan only moves forward and closes no decoder of a running process, and all later stages work on copies.
The price is that a request which a running script has not had answered has no edges yet.

## Periods

- **Cuts.** The sweep's cuts, which are closed under predecessors, do not exist under pipelining, and a process that is blocked for minutes would hold every later one back. A cut at one instant always exists,
  and cannot contradict a dependency that the graph lacks, such as that of `vfork`. Edges across it are implied by making replay wait there, as the barriers of large components do.
- **One order log or many.** Carrying slots from period to period keeps one log, but every carried operation would need a pinned slot. Separate logs need none, can be projected in parallel, and number accesses from
  their start, which lifts the limit of 2³⁰. Gates and operations still have 32 bits, so the limit is now 2³².
- **Clocks.** A conversion at time t depends on later samples, so operations keep their host's times and each period converts them again. This exposed an older fault: of three stores that all hosts had measured, the first by name was
  the reference even if it was lost in mid-run, after which every error bound grew by 200 µs a second. The reference with the most samples now wins.
- **Whole-run evidence.** Carrying findings forward and starting again with them was designed and dropped: a read that is staler than the kept history looks like an unrecorded writer, so the stale edge would be missing.
  Any new finding gives the undivided index instead. The survey therefore reads every key of a period and not a sample.

**Wrong guess: holding the reply is enough at a boundary.** An edge to a request that was sent before the boundary held that request's reply, which is true to the recording. `checktrace` requires the send to wait, and found
3 violations among 834,000 edges of a saturated run on four hosts. The boundary now moves to an instant that no such edge spans, which costs that period a second inference, and the same run has none.
A request that blocks across the boundary for more than 0.25 s is still held at its reply.

**Wrong guess: dropping old writes only loses proofs.** It adds them. With four values, 13 periods had 698 `proven` edges where the whole run had 56, because the last write of a value looked unique.
All were right, but they rested on times across hosts. A Bloom filter of the dropped values leaves 198, whose values are repeated only later.

Simulated stores with 8,000 requests on four hosts, in 13 periods (`TestPeriodsAreAsAccurateAsTheWholeRun` with 1,000 requests for each script). No `proven` or `likely` edge was wrong in either.

| Commands, values | Write-read and read-write orderings found: whole run, periods | Write-write |
|---|---|---|
| `GET` and `SET`, 4 | 99.23%, 99.24% | 98.92%, 98.85% |
| Mixed, 4 | 99.28%, 99.17% | 99.64%, 99.72% |
| `GET` and `SET`, unique | 99.97%, 99.94% | 99.35%, 99.35% |
| Mixed, unique | 99.67%, 99.58% | 99.75%, 99.78% |

## The plan of a subset

It still reads the order log of each period in which two selected scripts run, which grows with the other scripts. Two ways around that were rejected on paper. Gates for all pairs of processes would be
billions with hot keys. One rank for each access in a total order needs only the selected scripts' data, but makes them run one at a time: 33 s of Python for ten scripts, against 8 s.
The log is instead fetched and projected beside the replay. Edges and order blocks alternate in the file, so it has chunks of 256 KiB and an explicit prefetch; reading ahead would fetch both.
A process's blocks lie in different windows. Fetching up to 16 ahead took a cold replay of ten scripts from 3.66, 3.27 and 3.44 s to 3.38, 2.94 and 2.90 s (32 million accesses on 100 hosts, alternating).

## What the real run found

**A window must be small.** At first each extension was one object. At two million accesses a second that was hundreds of megabytes, and the worst second's p99 of the agents' saves rose from 85 ms to 290 to 387 ms.
On 100 hosts, the follower that took over from a lost store had 1.6 GB to save, timed out, and tried again under a new name until it was stopped by hand. Windows now have 8 MiB and are paced, and the follower has its own
scheduling group; the two were changed together. After the first second, which precedes any follower, the worst p99 is then 83, 89 and 120 ms, against 63, 65 and 69 ms without followers (`host.sh store-loss-70`, alternating). The machine uses 22% more CPU.

**The order log is the remaining cost.** Ten scripts that ran for the whole hour (188 million accesses) took 24.7 s cold and 9.3 s warm, against a target of 12 s. The follower's tail took 2.3 to 2.8 s, and most of the
rest of the difference is the download of the order log at 100 MB/s. In the first replay, the follower also received the request only about 7 s after the command began; the cause is unknown.
The next step is to compute a subset's plan on the store, so that only the plan is downloaded.

**A warm replay of a running run became slower** on one shared machine: 3.6 to 4.7 s against 1.6 to 2.4 s. It has not been profiled.

## Not done

- Large components that need one search (SQL, HTTP, pipelines) and undecoded ones. Their windows exist, but their aliases and isolation levels are voted on by the whole run.
- Queues keep their whole history, and a key is never forgotten.
- A recording that ends within the streams' lag of a step's horizon completes that step without the slowest host. The next one then starts the index again. That is about 2% of commands on a running run (estimated).
- A new follower does not reuse the windows of a lost one.
- A batch build runs its periods one after the other, and takes 48 s of CPU where the undivided one takes 21 s (24 million generated events). Inference went from 4.7 to 13 s, for the
  full survey, the margins and the carried operations. Compaction adds 5.5 s, and converting the times again 3.7 s.
