# Polling siblings displaced one another's checkpoint requests

- **Found by:** an independent test of checkpoints.
- **How it showed:** of 16 children that polled every 2 s, 2 or 3 had a checkpoint 25 s after their gap.
- **Cause:** a ring holds one request, which moved on every 250 ms, and rarely met a call of its process.
- **Fix:** the agent notes how long each process last paused, and gives the request to one that is about to wake.
- **Limits and cost:** siblings that wake at irregular times still take turns. A slot for each process would need a new ring layout.
- **Test:** `TestProcessThatIsAboutToPollGetsTheCheckpointRequest` in `capture/agent`.
