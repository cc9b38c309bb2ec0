# Sharing a recording, and what still grew with the run

**Problem.** In [the real hour](time-typical-run.md), `why RUN ACCESS` waited 6.2 s for a recording of its own. From a minute after the failure every command did, and the follower published
those one at a time: 16 and 29 s for five engineers. The experiments of `why` took another 4.9 s on about one core.

**None of these changes has been timed on the real hour.** The figures are from 4 cores that also ran the stores, with empty caches. Old is `2a0c6700`, new is `dff1e0a9`, and they alternated three times.

## Which recording a command may use

A command says what it reads (`SealRequirements`), and an earlier recording serves if it has that and every failure so far. The command always says how much it lacks.

| Question | Rejected | Chosen |
|---|---|---|
| How a command learns of later failures | The whole scan checkpoint and a new manifest, which grow with the processes. Trusting the store's last pass, which is seconds old and seals at most 8 times in 10 minutes | The outline: the scans of each script's first process, at the start of the checkpoint, and the segment headers since |
| How several commands get one new recording | Electing a reader by a record: five writers on three stores may have no winner. Sealing at the checkpoint, which gives equal IDs, but the index has often passed it. Publishing every 30 s unasked, which costs seconds and megabytes each time | The follower seals on a request that is named after the previous recording, so all who wait save the same name. A reader accepts the answer only if it covers its own snapshot |

Opening a shared recording takes 5 sequential round trips after the connection is up (`TestRoundTripsToOpenASharedRecording`). With 96,000 processes it took 0.24 s.
Five `history` commands that started at once on that run caused one publication, and ended within 0.2 s of each other. They took 7.6 s, of which the follower needed 5.8 for the index.

## What else grew

Found by logging each wait for the stores with its stack, at 40 ms.

| Cause | Change | Old, s | New, s |
|---|---|---|---|
| A trial looked for the receiver of a changed write among the edges of 100,000 accesses, with two round trips for each period | Skip the periods before the write, and fetch a query's blocks at once | `why`, 100 s of the mixed run, 40 ms: 2.85 to 2.91 | 2.52 to 2.57 |
| The cache had a file for each block | One file for the blocks of up to 64 KiB | `why` that reads 96,000 short processes, over loopback: 8.7 to 9.3 | 2.3 to 2.4 |
| The debugger replayed from the start | Far moves start at checkpoints | `debug --until` near the failure, two scripts, 40 ms: 5.4 to 5.5 | 2.1 to 2.3 |
| `why` read every event of each script in its steps, to find its source files | Only the first 30,000 accesses of a long script | Not timed: 12 MB for two scripts of 50,000 accesses | |

The first and the last grow with the run, so the short run understates them. A session of 18 moves over ten scripts had the same stops with and without checkpoints, in 10 s and 22 s.

## What did not help, or was not built

- **Paging the manifest.** With 96,000 processes it has 3.8 MB and takes 0.12 s to parse, and the index's metadata 0.2 s. Every consumer indexes tables by process, so **both still grow with the run.**
- **A cheaper child.** Of a replay of a shell script with 777 processes, 52% is the programs' own code and 26% the kernel for them; 20% is `reprise` (`perf`). Keeping the payloads that all children read
  removes a sixth of that last part, which was within the noise: 2.5 to 2.8 s before and after. A fork of a linked program cannot serve two children, whose addresses differ.
- **Fewer bytes for `--from failure`.** Of 93 MB, 39 are checkpoints and 50 mostly libraries. A Python heap of 29 MB has 5.8 MB at zstd's fastest level, 5.5 at the default and 5.1 at the best, which takes 11 times as long.
  The time was unchanged, at 2.1 to 2.5 s and 4 to 5 core-seconds. A smaller `minWork` of the trailer would shorten the part before the cut, for more checkpoints and more work on the worker; it was not tried.
- **Trials in parallel.** After the two restores, which are parallel, a lost update takes six trials of 0.1 s. Only a trial and its control are independent, and a session serves one copy at a time.
  A trial has no gates, so running ahead has nothing to remove.
