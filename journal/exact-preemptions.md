# Exact preemptions

Measured on 4 cores of a shared 32-core virtual machine, beside seven other loads.

## Problem

[Fair turns](fair-turns.md) preempt a thread at any instruction, and replay searches for that point by registers and sampled memory. That had three faults:

- A Python thread whose outer counter is only in a list was stopped in an earlier iteration. Two such threads and one that prints their progress halted in 2 of 2 replays.
- If no call showed the difference, replay said `reproduced`, and the debugger showed values that the threads never had.
- Java replayed in three to eight times its recorded time, and halted once in 151 replays.

## Steps in interpreted loops

The line tracer already finds CPython's dispatch table, so the scanner now finds it in the file, and makes a step of the code of each backward jump and of each call. CRuby's table is found by its length,
which follows from the names of its instructions.

| Option | Result |
|---|---|
| Point the table at stubs | Not built. In a library the table is relocated, and its first segment is mapped before the agent has scanned it |
| Replace the first instructions of the code with a jump to a stub | Kept. No branch or jump table led into those bytes in any of 11 builds of 3.8 to 3.14, and each had room for its stubs |
| Only backward jumps | Not enough: recursion has none, and 3.11 fuses comparisons with jumps |

The program with the list then had no preemption between steps, where it had 432, and replayed with Python 3.8, 3.10, 3.11, 3.12, 3.13, 3.14 and 3.14t, and later with 3.6 and 3.7.
A Ruby program of that kind went from 63 and 69 such preemptions to none. It had replayed before too.
Three loops of 0.5 to 1 s, three times each, took 0.81 to 1.33 times as long as before, at a median of 1.02.
The steps also fixed [a signal in an edited script](bugs/source-edit-stops-batch-early.md), and exposed Python's race of 10 ms: each of the two requests that take the interpreter's lock had waited up to 3 ms more.

## Where no step can be

Code of a JIT compiler has no steps, and its search cannot prove that it has found the recorded point. Two proofs were considered and not built. A hash of all written memory needs dirty bits, and fails on uninitialized bytes.
A fork that searches on for a second match would double the time of a replay. So the summary and the debugger now say that variables may differ after such a preemption.

## A jump that leaves its neighbors intact

A log of each search in Java showed that a few of them took most of the time, up to 3.4 s each, and all at an instruction shorter than the jump, with a frequent branch to the next one. Each such branch trapped.
A search that exceeds 9.4 s misses its point, and these came within a factor of three. That is the likely cause of the rare halt, which was not reproduced.

| Option | Result |
|---|---|
| Preempt only at instructions of five bytes or more | Not built. The window of the race in Java has none |
| Keep the following bytes, as the high bytes of the jump's distance | Kept. The stub's address then depends on the code, and redundant prefixes give up to seven choices. Of 656 searches, one needed a jump that can trap |

The shim also reports a match now, so a search ends there instead of running three more rounds of 0.2 ms. All 656 matched in their first round, the slowest after 50 ms.
Six computing Java threads replayed in 6.2 and 6.5 s, against 15 to 37 s in five replays before, for recordings of 4 to 6 s.
Twelve more with `-XX:+UseParallelGC`, four at a time, all replayed, in 5.5 to 8 s. That is too few to show that a halt in 151 is gone.

The report of a halt named `rdrand` because the search for that instruction cannot exclude it once code has been discarded. A preemption now takes precedence.

## A window of two instructions

Four C threads that increment a global counter failed in every native run, and in 0 of 60 recordings.

| Option | Result |
|---|---|
| Single-step to the next store after a preemption | Not built. It needs a decoder in C |
| A step before each such store | Rejected on paper. A thread that computes for 1 ms between two updates would nearly always be preempted in the window, so recording would cause failures that natively take years |
| A step only if the low byte of the stored value is 0 | Kept. 19 of 20 recordings failed, against 20 of 20 native runs, and all 19 replayed |
| Split `add $1, counter` into a load and a store | Rejected. Natively it is atomic against a signal handler |

So the optimized form of `counter++`, and counters on the heap, stay hidden. Of the programs in `/usr/bin` and `/usr/sbin` of the test machine, 16 get such steps.
