# A SIGCHLD during a computation ended the next sleep

An independent test of [an earlier fix](signal-lost-before-blocking-call.md) found that 10 of 10 sleeps of a Perl script with a SIGCHLD handler returned at once, after 50 ms of computation.

A deferred signal interrupted the next wait however long ago it had arrived, which was up to 100 ms. Running the handler before the wait loses the signal instead. Only a delivery during the computation avoids both.

A single-threaded script is now preempted after two ticks of the kernel, unless the signal is SIGINT, SIGTERM or SIGALRM without `SA_RESTART`. If it reaches no step in that time, the recording gets a `concurrent_threads` gap.
Replay searches for the registers from the last step on. It halts there if the handler of an interpreter reads what such a loop changes; before, that was exact for loops under 100 ms.
Later fixes repaired that for [Perl](early-preemption-halts-replay.md) and [Python](python-early-preemption-halts-replay.md).
A signal in the last two ticks before a sleep still ends it.

Test: `TestSignalEarlyInComputationDoesNotAffectTheNextWait`.
