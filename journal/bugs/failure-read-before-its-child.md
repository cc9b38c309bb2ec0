# A failure was saved without its message

**Symptom.** On a busy host, the first failure of `sh -c 'python3 push.py'` had an empty message and a group of its own, for good.

**Cause.** The agent holds a process's events until their code is uploaded, and saves the other processes meanwhile. A store read the failure
once the shell had ended, when Python's traceback was not saved yet.

**Fix.** A failure is not saved while a process whose message counts has reaped a child that is still running in the recording.
Waiting for all processes would never report a script that leaves a daemon behind. Holding the shell's end in the agent would lose it with the host.
