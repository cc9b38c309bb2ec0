# A removed script was never deleted after a restart of the agent

- **Found by:** independent test of the stores.
- **Symptom:** `ps` showed its processes for ever, and the run had gaps and no expiry.
- **Cause:** the next agent gave all scripts of a name the same streams, so a later script kept the removed one.
- **Fix:** scripts share streams after a restart only if they had the same origin.
- **Test:** `TestRemovedScriptSharesNoStreamAfterRestart`.
