# A replay as a queue of pieces

**Problem.** Sixteen workers replayed 31% of [the typical run](time-typical-run-2.md#all-scripts-on-workers) in 240 s and were 6% busy, where 25 s were the target.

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
| The stack below the red zone | Spilled registers | Not compared. A signal may overwrite it at any time |

A boundary inside a write of output is not used, since that write would lose its position among those of the script's other processes.
