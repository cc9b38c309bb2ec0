# Replay halted after a signal in an interpreter's loop

A reading of [the early preemption](early-signal-ends-later-sleep.md) suggested it, and Python with `SA_RESTART`, Python 2 and Expect showed it: replay halted if a handler printed the counter of a loop. An interpreter's registers recur in each iteration.

At the first request for a preemption the shim now copies 64 KiB of the memory that the registers, the stack and the program's variables lead to, breadth first. At the preemption it records up to 128 words of it that have changed. Replay's breakpoint compares those too, and can now move an indirect call.

| Attempt | Result |
|---|---|
| Count `PyObject_Free` and `PyFloat_FromDouble` as steps | Exact for pyenv's 3.12, but not for integer loops in Debian's 3.11 or in 2.7, and no help for other interpreters |
| Compare all changed words | The shim's own signal frame was among them, so the search failed |
| Preempt at the second request, however soon | One of 75 runs with 30 signals had a preemption without changed words. |
| Require a sample that is 0.5 ms of CPU time old | In an independent test, 5 of 64 recordings of nested Python loops missed the outer index. With 2 ms, 0 of 180 did |

An independent test then found that one signal in 300 was replayed too early. Sampling more memory did not help. The search had timed out, because a frequent branch led into the bytes of the breakpoint's jump and trapped.
Every second round of the search now traps at the instruction itself instead. A search can still time out if both are frequent.

Another independent test found regressions with three causes:

- The sample reached the shim's own memory, where the breakpoint then faulted. That memory is now left out, and a word that cannot be loaded is ignored.
- Without a search, as in `rep stosb` or with `--source`, the thread ran for one tick or 20 ms, and passed its check of the handler's flag. It now runs for 0.5 ms.
  An edited script that then reports its progress halts at the gap.
- Inside `strtod` the counter of the calling loop was beyond the sample. That now includes 8 KiB of the stack and 2 KiB of variables.

A loop whose sampled words recur too, such as the inner of two nested loops, still stops early. That includes an inner loop of over 2 ms that is repeated without a call or step. The format has one more buffer role.

Tests: `TestHandlerThatReadsInterpreterLoopCounterReplays`, `TestPreemptionIsFoundByItsRegisters`, `TestStopFlagIsSetBeforeItsCheckAtReplay`.
