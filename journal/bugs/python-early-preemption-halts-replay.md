# Replay halted after a signal in a Python loop

An independent test of [an earlier fix](early-signal-ends-later-sleep.md) found that Python scripts no longer replayed if a child exited during a loop, even if the SIGCHLD handler only called `waitpid`.
The shim preempted the loop at an arbitrary instruction, whose registers do not identify the iteration.

Python 3 runs the handler after `EINTR` and then resumes the wait, so its sleeps had never been cut short. The early preemption is undone for programs named `python*` but not `python2*`, unless the handler has `SA_RESTART`.
A deferred signal can therefore end `signal.pause`, or a wait in a C extension that does not retry.

The first fix matched only `python3*`. An independent test of it found that `bin/python` of `venv --copies` still halted replay.

Test: `TestHandlerThatReadsInterpreterLoopCounterReplays`.
