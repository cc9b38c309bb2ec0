# A live replay ended a pop at a kill, although a child held its socket

- **Found by:** an independent test of [a fix](live-dead-worker-pops-later-job.md) of live replay. Release 0.3.0 has it too.
- **Symptom:** a worker was killed in `BLPOP` while its child held the socket, and a push followed. The live replay said `reproduced`, with a job in the scratch list that the real list lacked.
- **Cause:** the wait ended at the kill, although the connection stayed open.
- **Fix:** it ends when the last recorded holder closes the socket or ends, which `Resolver.FindReleaseTimes` finds. A holder that got the socket through `SCM_RIGHTS` is not seen.
- **Rejected:** leaving it unbounded after any fork would make `undecided` the answer for every worker that has run a subprocess.
- **Tests:** `TestFixedIssues` and `TestUnansweredPopWaitsWhileItsSocketIsOpen`.
