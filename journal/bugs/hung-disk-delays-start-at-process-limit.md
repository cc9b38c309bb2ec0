# A hung disk delayed a start at the process limit

**Found by** a review of the bound on a script's start.

**Symptom.** At the limit of `ulimit -u` and without an agent, a script did not start while the spool's disk hung.

**Cause.** No process could be started to write the refusal in the background, so `record` wrote it itself. A thread or an io_uring worker would count against the same limit.

**Fix.** It writes only the copy beside the socket, which is in memory, and warns that the refusal is not durable, as it does after a timeout. A reboot before the agent's next start loses that gap.
`tmpfiles.conf` creates the directory, so that it exists before the agent first runs.

**Test.** `TestHungDiskWithoutAgentDoesNotDelayCommandAtTheProcessLimit`.
