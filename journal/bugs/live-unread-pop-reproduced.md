# A live replay ignored a pop on which nobody waited

- **Found by:** an independent test of [a fix](live-dead-worker-pops-later-job.md) of live replay. Release 0.3.0 has it too.
- **Symptom:** a worker sent `BLPOP`, blocked in another call, and was killed after a push. The live replay said `reproduced`, with a job in the scratch list that the real list lacked.
- **Cause:** such a pop was on time for only 100 ms. Without the search for outcomes it was not examined at all.
- **Fix:** a pop is on time while its socket is open. Without the search it is examined if a write of its keys came in that time.
- **Cost:** the holders of such a socket are read once more. A push between a kill and the moment at which the agent noticed it gives `undecided`. The pop's own timeout is not considered.
- **Tests:** `TestFixedIssues`, `TestUnansweredPopWaitsWhileItsSocketIsOpen` and `TestUnreadPopWithoutASearchIsUndecidedAfterAPush`.
