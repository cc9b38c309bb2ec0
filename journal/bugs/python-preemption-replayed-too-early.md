# Open: a signal in a Python loop was replayed too early, once

- **Found by:** a full CI run beside other loads, at a load average of over 100 on 32 cores.
- **Symptom:** in `TestHandlerThatReadsInterpreterLoopCounterReplays/python-restart`, the nineteenth `SIGCHLD` handler ran at iteration 257 instead of 35,894. The replay halted at the `concurrent_threads` gap and showed no wrong output.
- **Cause, from reading:** 257 is the first counter that Python allocates, so the registers matched there, and the [sampled words](interpreter-preemption-halts-replay.md) evidently lacked the counter. A sample that is taken before the loop starts can miss it. The recording was not kept.
- **Fix:** None was attempted, and the test is unchanged.
