# A signal in a Python loop was replayed too early

- **Found by:** a full CI run beside other loads, at a load average of over 100 on 32 cores.
- **Symptom:** in `TestHandlerThatReadsInterpreterLoopCounterReplays/python-restart`, the nineteenth `SIGCHLD` handler ran at iteration 257 instead of 35,894. The replay halted at the `concurrent_threads` gap and showed no wrong output.
- **Cause:** the shim preempted a thread once its [sample](interpreter-preemption-halts-replay.md) was 2 ms of CPU time old. That time includes interrupts and stalls of a virtual machine, so it can pass while the script executes nothing.
  The position then has no changed words, and matches the first iteration with the same registers. 257 is the first counter that Python allocates.
  The recording from CI was not kept, so the cause of that failure is inferred. With such a stall forced in the same loop, 6 of 8 replays halted, four of them at iterations 257 to 260.
- **Wrong guess:** a sample that precedes the loop. With four kinds of computation before the loop, all of 380 signals were replayed exactly.
- **Fix:** if neither the registers nor the sampled memory have changed, the shim declines the preemption once, and the sample's age starts again. All of 12 forced stalls then replayed. The format is unchanged.
- **Cost:** a thread that spins without changing anything can be preempted one tick later for a signal, or one time slice later for another thread.
- **Limit:** a second stall before any progress, or one after less than an iteration, still gives a position that recurs.
- **Test:** `TestPreemptionIsFoundAfterCPUTimeWithoutProgress`.
