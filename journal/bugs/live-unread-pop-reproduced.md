# Open: `live-unread-pop-reproduced`

- **Found by:** an independent test of [a fix](live-dead-worker-pops-later-job.md) of live replay. Release 0.3.0 has it too.
- **Symptom:** a worker sends `BLPOP`, blocks in another call, and is killed after a push. The live replay says `reproduced`, with a job in the scratch list that the real list lacks.
- **Cause:** in `outcome_search.go`, a pop on which nobody waited is on time for only 100 ms.
- **Not attempted.** It should stay on time until its connection is closed.
- **Test:** `TestKnownIssues/live-unread-pop-reproduced` is expected to fail.
