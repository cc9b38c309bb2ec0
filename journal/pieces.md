# A replay as a queue of pieces

**Problem.** Sixteen workers replayed 31% of [the typical run](time-typical-run-2.md#all-scripts-on-workers) in 240 s and were 6% busy, where 25 s were the target.

## The wait

A mixed run of 60 scripts with 4.3 million accesses and 2,700 processes, on three workers that shared four cores with the stores. One execution each, unless there is a range.

| Variant | Time | Idle cores | Observed |
|---|---|---|---|
| Ranges and gates, with the limit of 256 MB | 31 s | 2% | The reports that waited reached 13 MB, which is about 530 MB for the typical run (estimated) |
| The same with 6 MB, which is that limit at this run's size | 27% in 40 s | 57% | 290 to 470 processes were paused. All gates had been read within 10 s, and the command used 1.2 core-seconds |
| Pieces | 29 to 32 s | 1% | The command used 0.7 to 0.8 core-seconds, and read no order log |

So the wait was the limit. Above it every process with an uncommitted report pauses until the next poll, 200 ms later, and all advance by a few hand-offs for each poll.
Four cores cannot show what the same run gains on 128: here both designs are bound by the scripts' own CPU time.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| What a worker reports | Ranges of verified events, which the command passes through every gate | A piece's output and the last state of its processes |
| When output is shown | After its gates | After its period of the index. Periods are causally closed, so a replay without a halt reads no order log |
| The order of lines on one console | Gates | [Levels](order-levels.md), which are 0.18 bytes for each access, and then the recorded times as before |
| After a halt | Replay again with gates | Gates from that period on, applied to the counts that the pieces have reported |
| Output that is ahead | Pause its script | A temporary file |
| The link between two pieces | Trust the trailing replay that saved the checkpoint | The predecessor stops at the same events and compares its state. If that differs it runs on, so a wrong checkpoint costs only time |

## Why two replays did not have equal states

At first only 2 of 29 comparisons of four test scripts succeeded.

| Difference | Cause | Remedy |
|---|---|---|
| Two words of the dynamic loader | It executes `rdtsc`, which is not recorded there | In a replay for checkpoints `rdtsc` faults, and the shim counts from 0 |
| Unused slots of live stack frames | Lazy binding spills the vector and mask registers, which a restore had cleared. 6 comparisons in the 20 scripts of one site | A checkpoint now has those registers |
| The shim's initial stack, and the end of a finished signal frame | They hold the address of a channel | Not compared. No process reads them |
| The stack below the red zone | Spilled registers | At first not compared, which hid the suspended frames below a coroutine whose stack is an array on the main one: such a replay said `reproduced` with a wrong output. With the remedies above it was equal in all 18 comparisons of six Python, Perl and shell scripts, and in all 34 of seven scripts of a mixed run, and is compared again |
| Small mapped files, as of a locale | The kernel merged two mappings if their blobs happened to be adjacent in the code file. 9 rejections in those scripts | A hole of one page after each blob |

A boundary inside a write of output is not used, since that write would lose its position among those of the script's other processes.

With those changes, no comparison failed in replays of all scripts of a mixed run with the 48 checkpoints of its trailing replays.

## On one machine

Four cores, three executions each, alternating. Every output was compared.

| Selection | One session, s | Pieces, s |
|---|---|---|
| One Python process with 1.2 million accesses, and 15 checkpoints | 3.8 to 5.6 | 1.8 to 3.0 |
| A shell script with hundreds of children | 2.0 to 2.2 | 2.3 to 2.4 |
| Ten scripts of the mixed run, which fill the cores either way | 4.6 to 5.1 | 4.5 to 5.2 |

The guess that a script is serial was wrong for the shell: its children run ahead, on 3.3 cores. A replay on one machine is therefore divided only if the longest process, or 30% of the longest script,
would outlast an even share of the work.

## Checkpoints of another build

A checkpoint holds the replay shim's variables, the addresses of its hooks, and return addresses into it. Restoring one needs that very shim.

| Option | Verdict |
|---|---|
| Store the shim beside the checkpoint, and start the sandbox with it | The shim installs the sandbox's filter, so whoever may save a checkpoint could run code outside it |
| Load the stored shim after the filter | Needs a loader, and a version of the whole interface between Go and C, which does not exist. Not built |
| **Say so, and let `doctor` name the workers' build** | Chosen. `replay --workers` asks the workers for their version, and so uses their checkpoints |

## Not done

- The work of a piece is estimated from its accesses and processes, since a recording has no CPU times.
- A piece reports only at its end, so a script without checkpoints holds back all output until then.
- Each piece on another worker fetches its script's first checkpoint, of about 5 MB. The queue could prefer a worker that has it.
- With `--trace` or `--until`, scripts that run ahead still pause at the limit.
