# A reaped child in a container never ended after a restart of the agent

- **Found by:** independent fault test.
- **Symptom:** the child had a `still_running` gap until its container ended, and a replay halted at the parent's wait.
- **Cause:** the map from inner PIDs to children was only in memory.
- **Fix:** it is in the [log of saved state](agent-restart-expires-race-neighbor.md). Without that, the ring's parent and PID identify the child.
- **Test:** `TestRestartsOfAgentChangeNoResult`, `TestRestartWithoutSavedStateKeepsEndsAndNeighbors`.
