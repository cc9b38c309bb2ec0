# With a paused agent, each pipeline of an excluded script waited 2 s

- **Found by:** An independent test of the fixes. It was a regression.
- **Symptom:** Five times `cat EXCLUDED | sh` took 10 s after any `sudo`.
- **Cause:** Each mark waited for the agent to copy it to the steps. The attempt before had stopped waiting for good after one timeout, and so leaked the text once the agent was back.
- **Fix:** After a timeout, no mark waits until the agent has answered one.
- **Cost:** After a restart of the agent in that state, one mark is not awaited.
- **Test:** `TestOnlyOneMarkWaitsForAPausedAgent`.
