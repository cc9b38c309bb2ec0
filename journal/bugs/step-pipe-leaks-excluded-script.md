# `sudo cat FILE | sh` recorded an excluded script

- **Found by:** an independent test of the client.
- **Symptom:** the recording had the text of the script, its children and the key that it computed. So it did for `cat FILE >FIFO & sudo sh FIFO`.
- **Cause:** a pipe was marked only in the ring of the process that opened the script, and a step has a ring of its own. An unrecorded `sudo` marked nothing.
- **Fix:** before the text is written, the shim has the agent copy the mark to all rings of the script, and a new step gets the marks of its caller. The caller also marks the output of a `sudo` whose arguments name an excluded script.
- **Rejected on paper:** marking the output of every step would end the recording of each shell at its first `$(sudo ...)`.
- **Failed attempt:** steps that inherit a pipe were still refused at first. Such a step runs unrecorded, so it marked nothing, and `cat FILE | sudo cat | sh` would have leaked. They are now recorded.
- **Not covered:** a pipe that is marked while the agent is down or paused does not reach the other rings. Nor does the output of an unrecorded command, unless its arguments name the script.
- **Test:** `TestExclusionFollowsItsTextThroughAStep`.

At first any argument of `sudo` counted. A second test showed that `$(sudo ./FILE)` then ended the recording of its caller. So only one after a filter such as `cat` does (`TestOutputOfAnExcludedStepIsRecorded`).
The same test showed that after one timeout the shim never waited for a mark again. It now waits for each (`TestMarkIsAwaitedAfterATimeout`).
