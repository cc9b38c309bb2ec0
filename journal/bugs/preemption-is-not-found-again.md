# Replay did not find two kinds of preemption again

- **Found by:** an independent test of the client.
- **Symptom:** Go programs that allocate large buffers halted at `concurrent_threads` in 20 of 20 replays, and a parallel stream of `Deflater` in Java in 2 of 13. Release 0.4.0 replayed both.
- **Causes:** a log of each search showed both.
  - In Go every miss was in the `rep stosq` of `memclrNoHeapPointers`. The shim declines such a point four times and then accepts it, and replay could build no stub there.
  - In Java the position had words of a `z_stream` that another thread was compressing in parallel. Replay runs that function in one piece, so they never had the sampled values.
- **Fix:** both are in replay, so the turns are as fair as before, and recordings of 0.5.0 replay too.
  The stub executes a repeated instruction until `rcx` has its recorded value, compares, and then executes the rest. While another thread is in a parallel function, a word outside of the stack may also keep its value.
- **Rejected on paper:** never preempting inside `rep` lets a loop of them starve the other threads. Excusing every word that keeps its value matches the first iteration of an outer loop.
- **Measured:** 12 of 12 recordings of four other Go programs replayed, and each of their 2,547 searches matched. The Java program replayed in 24 of 24 recordings on busy cores, against 7 of 8 before.
- **Not covered:** `rep cmps` and `rep scas`, which can end early, and words that the kernel writes for another thread's call.
- **Tests:** `TestPreemptionIsFoundInsideARepeatedInstruction`, `TestPreemptionIsFoundBesideAParallelFunction`.
