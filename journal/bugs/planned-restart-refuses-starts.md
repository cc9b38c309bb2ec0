# A planned restart of the agent refused scripts

- **Found by:** an independent test of the client.
- **Symptom:** beside a script that forks often, the agent closed its socket and then took 3 s to stop. Clients wait 2 s.
- **Cause:** the stop waited until each process had been read after its start, also those that were forked later, and tested that again after it had ceased to read.
- **Fix:** a new process counts as read up to the previous visit of its ring. The agent admits scripts while it reads its backlog, and closes the sockets only for the last 250 ms of reading and the final write.
- **Test:** `TestLoopOfForksDoesNotDelayTheStopOfTheAgent`.

A second test froze two stores just before the stop, and closing the lease then took 2 s with closed sockets. The agent now first waits for an answer of the stores, or for the probes to show them down.
