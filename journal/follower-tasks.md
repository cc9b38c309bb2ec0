# Dividing the follower: tasks, pipelines and shared tables

**Problem.** On separate machines, the follower of the burst used 3 of its 8 cores while five stores and three workers were idle. A pack took 52 to 66 s to publish, and after 110 s no index was published at all.
In the fleet-wide run the pack had 33% of its CPU time, the secrets 22% and the collector 20%, and the index advanced at a quarter of real time. All windows went to one group.
[The limits of one follower](follower-limits.md) had estimated 9 s to seal and publish a failure among 735,000 processes.

Every figure below is from four cores of a busy machine. **E** marks an estimate. Only the last but one section is from separate machines.

## Tasks

A task is a pure function, so it can be repeated anywhere. [Following a run](../docs/internals/periods.md#tasks-on-other-machines) has the rules.

| Decision | Chosen | Rejected, without a trial |
|---|---|---|
| Transport | A second ALPN protocol on the port of a store or worker, whose name has the build ID | A method of the store: its requests share a pool of memory with appends, and have at most 16 MiB. A port of its own would need a rule in each firewall |
| Where a task runs | A child process for each core. A canceled task is killed, and a crash costs one task | One child for all tasks needs passed descriptors, and cannot stop a handler |
| The chain of a stream, 400 kB | It travels with each task, compressed | Keeping it on one machine saves that, but a lost machine then costs up to 4,096 segments of each stream, and no task can move |
| The events of a task | The follower sends the blocks, which it has on its disk | References to windows make the secrets wait for the paced uploads |
| Workers | Only with `tasks_on_workers` | By default: the stores refuse packs from a worker's certificate, since commands cannot check them, and a worker executes recorded code |

The search for secrets is not a function of one script. An inherited socket makes it read the parent from its start, and a passed one every process of the host. With only some processes in its log,
the second would have given another answer silently. A task therefore declines such a script, and a machine with other custom patterns fails the task.

A new follower on one core caught up with a mixed run of 80 scripts and 46 MB of segments. Five other stores shared the other three cores. The builds ran alternately.

| Follower | Its CPU time, s | Until the last extension, s |
|---|---|---|
| Before | 17.5, 18.0, 21.6 | 17.1, 17.4, 21.3 |
| Pipelines, and no tasks, since the stores had another build | 19.9 | 20.4 |
| Pipelines and tasks | 12.9, 12.8, 12.5 | 13.3, 13.8, 13.2 |

The last row ran 3 or 4 of 41 tasks itself. It used a later index than the first, and so does not isolate the tasks exactly. What remains is mostly the index, so this is far from 3.5 times on four machines.

`experiments/comparefollower` compared every event of a published pack with one that was built from the segments: after a mixed run in which stores were killed, paused and erased, and after a burst. They were equal.
Those runs have no secret, so only `TestSecretsFromTasksEqualThoseOfEachRecording` compares the secrets.

**Failed: a niceness of 19, and an unbounded delay before a repetition.** When a replay took the shared cores, the tasks starved, their average duration rose, and each was repeated on another starved machine.
One extension took 19 s instead of 2. Tasks now have a niceness of 15, the delay is at most 5 s, and a repetition prefers the follower. That case was not run again.

**Wrong guess: a second is long for a first task.** A quarter of the tasks of a catch-up were repeated needlessly. The first delay is now 3 s.

## Pipelines

The pack, the secrets and the index took turns, and each pack that a worker asked for stopped the index. Each now has its own goroutine.
Windows were saved one at a time, each followed by a pause, and packing stopped meanwhile: about 27 MB/s (E). They are now saved beside the packing, up to four at a time.

On one core that gains nothing, as the table shows. In a burst of 13.9 million accesses in 75 s, beside its scripts on four cores, the index fell 40 s behind. The pack of the failure was published in 3.4 s and its index in 30 s.
The p99 of a save was at most 60 ms. The six stores then held 224 to 278 MB each.

## A failure among many processes

`go test ./internal/recording -run '^$' -bench ManyProcesses -benchtime 1x -process-count 735000`: 3,000 scripts on 500 streams, with the secrets and without the index, over loopback. Old and new ran alternately.

| Step | Before | After | What changed |
|---|---|---|---|
| Seal, s | 2.6, 2.4, 2.4 | 0.95, 1.00, 0.91 | The table is coded and checked in pages on all cores |
| Publication, s | 4.7, 5.1, 4.5 | 0.65, 0.72, 0.49 | Shared tables of blocks, and no second search of each command line |
| Extension, s | 1.4, 1.4, 1.5 | 0.88, 0.93, 0.87 | Fewer allocations for each process |
| A command opens it and reads one script, s | 1.0, 1.7, 1.2 | 0.31, 0.36, 0.30 | The smaller manifest |
| Manifest, MB | 34.2 | 10.4 | Differences, implied names, and shared command lines |
| The follower's heap, MB | 1,420 | 1,355 | |
| Encoding and saving its state, s | 2.8, 3.3, 2.9 | 3.4, 2.9, 2.7 | Nothing |

With 150,000 processes, once each, the publication took 0.81 s before, 0.40 s with the new manifest and the command lines, and 0.21 s with the tables too.
The benchmark builds one manifest. A store built up to four for a failure, after loading all scans. The follower now seals it, and decides from the outline.

**These costs are smaller, and still linear.** `event.Log.ListProcesses` returns one slice whose indexes change with every fork, and the index, the replay and every command rely on that.
A manifest of which a command reads only some pages needs stable process numbers in all of them. Only the pack's table is incremental.

**Wrong guess:** dropping the manifest's entries from the follower's recordings, and the scans of ended processes from the secrets, would shrink its heap much. A profile shows what each ended process still takes:
600 bytes of scan, 320 in two lists of processes, and 210 in the pack.

## The fleet-wide run on separate machines

With 3,000 scripts, two groups and three workers, an extension of the pack took 2.3 to 4.1 s, and a requested pack 1.6 and 2.7 s. Other machines ran 1,436 of 1,566 tasks. The index advanced at 45% of real time, and its lag grew to 67 s.
The following changes came after that run, and **their gains have not been measured** at that size.

| Finding | Change |
|---|---|
| The collector took 40 to 60% of the follower's CPU time, with 2.2 GB live | `GOGC` is 100 instead of 40, and the heap may grow to twice its live size, within a third of the machine. That gives up the target of 4 GB for this run |
| Encoding a state of 224 MB stopped the index for 8 s | States are five minutes further apart while it is behind |
| The follower still spent 14% on secrets | Tasks took the unset process index of a decoder for process 0 of another script, and declined. A small mixed run had 228 such declines, and a shorter one none after the fix. A declined script now stays local for one further extension instead of six |
| It spent 5% on tasks for which no remote core was free | With twice its own cores elsewhere, it runs only repetitions |

## Not done

- **The failed script's partners do not go first.** While the index is behind, the newest events are packed and searched, and each request gets those at once. But a period needs the history of the previous one, so the index cannot skip ahead.
- The secrets of a script with over a million new events, or with over 32 MiB of new blocks, are searched by the follower.
- The clock samples are still published whole, and the store still saves a checkpoint of all scans.
- The tables of blocks are never merged. A reader of a day's run would fetch a page from each of 700 (E).
