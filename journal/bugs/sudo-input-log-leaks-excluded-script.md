# With `log_input`, `cat EXCLUDED | sudo sh` was recorded

- **Found by:** An independent test of the fixes. It was a regression.
- **Symptom:** `grep` found the text of the excluded script in the step.
- **Cause:** Steps with an input pipe had become recorded, since marks are shared. But `sudo` relays logged input through a pipe of its own, which has no mark.
- **Fix:** With any exclusion, the agent refuses a step whose input pipe is not that of its parent `sudo`.
- **Cost:** An agent that is not root cannot compare the pipes, and refuses each step of `sudo` with an input pipe, as 0.5.0 did.
- **Test:** `TestExclusionFollowsItsTextThroughAStep/logged-input`.
