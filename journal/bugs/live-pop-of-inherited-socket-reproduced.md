# Open: `live-pop-of-inherited-socket-reproduced`

- **Found by:** an independent test of [a fix](live-dead-worker-pops-later-job.md) of live replay. Release 0.3.0 has it too.
- **Symptom:** a worker is killed in `BLPOP` while its child holds the socket, and a push follows. The live replay says `reproduced`, with a job in the scratch list that the real list lacks.
- **Cause:** in `outcome_search.go`, the wait ends at the kill, although the connection stays open.
- **Not attempted.** It should end with the last holder of the socket. Leaving it unbounded after any fork would make `undecided` the answer for every worker that has run a subprocess.
- **Test:** `TestKnownIssues/live-pop-of-inherited-socket-reproduced` is expected to fail.
