# `sudo cat FILE | sh` recorded an excluded script

- **Found by:** an independent test of the client.
- **Symptom:** the recording had the text of the script, its children and the key that it computed. So it did for `cat FILE >FIFO & sudo sh FIFO`.
- **Cause:** a pipe was marked only in the ring of the process that opened the script, and a step has a ring of its own. An unrecorded `sudo` marked nothing.
- **Fix:** before the text is written, the shim has the agent copy the mark to all rings of the script, and a new step gets the marks of its caller. The caller also marks the output of a `sudo` whose arguments name an excluded script.
- **Rejected on paper:** marking the output of every step would end the recording of each shell at its first `$(sudo ...)`.
- **Not covered:** while the agent is down, a step that finds the script by another way than its arguments.
- **Test:** `TestExclusionFollowsItsTextThroughAStep`.
