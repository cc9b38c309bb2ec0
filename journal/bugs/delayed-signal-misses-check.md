# A script missed a signal at its check

An independent test of the client found that a `SIGTERM`, `SIGINT` or `SIGALRM` in a loop without steps was delayed by up to 100 ms. A script that checked its stop flag after the loop went on, and a wait that retries after `EINTR` ran to its end.

Those signals had been exempt from early preemption, because replay could not find its point in an interpreter. Now that [it can](interpreter-preemption-halts-replay.md), they preempt after two ticks of the kernel, also in a process with threads.

The recording gets a `concurrent_threads` gap for each such signal, which replay passes. A signal in the last two ticks before the check still acts as if it had been sent after it.

Test: `TestHandlerRunsBeforeCheckThatFollowsComputation`.
