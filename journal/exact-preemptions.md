# Exact preemptions

Measured on 4 cores of a shared 32-core virtual machine, beside seven other loads.

## Problem

[Fair turns](fair-turns.md) preempt a thread at any instruction, and replay searches for that point by registers and sampled memory. That had three faults:

- A Python thread whose outer counter is only in a list was stopped in an earlier iteration. Two such threads and one that prints their progress halted in 2 of 2 replays.
- If no call showed the difference, replay said `reproduced`, and the debugger showed values that the threads never had.
- Java replayed in three to eight times its recorded time, and halted once in 151 replays.
