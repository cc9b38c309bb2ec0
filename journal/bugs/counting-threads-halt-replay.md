# Replay missed the preemptions of counting threads

An independent test of other fixes found it: with two Python threads that count and a third that prints, one replay in three halted at a gap or took minutes. Printing each search showed three causes.

| Cause | Fix |
|---|---|
| A second waiting thread's request arrived while the preemption was being recorded, and discarded the sampled memory. The position then matched any iteration | Only a first request discards the sample |
| The sample followed pointers in an old signal frame to the shim's own stack, which replay does not have | Those stacks are excluded |
| At a `ret` or `jmp`, the breakpoint covered the start of the next block, so each iteration trapped and the search timed out | A thread switch waits for up to four more requests, 20 ms, to avoid such an instruction. Signals do not |

Replays that reproduced within the time limit went from 7 of 12 to 24 of 24. A position just before a frequent branch target still takes about 3.5 s to find.

Test: `TestPositionOfPreemptionHasOnlyWordsOfTheScript`.
