# A restart of the agent let the other side of a race expire

- **Found by:** independent fault test.
- **Symptom:** the runs that had killed a failed script, or held its lock, were deleted. No recording had a gap.
- **Cause:** the trackers of PIDs and descriptors were only in memory. So was the list of a process's code, whose overwriting went unreported after a restart.
- **Fix:** a log beside the ring has the state of each process as of its released events. After an agent of 0.3.0, a change through an unknown descriptor counts as a use of any file.
- **Test:** `TestRestartsOfAgentChangeNoResult`, `TestRestartWithoutSavedStateKeepsEndsAndNeighbors`.
- **Cost:** one append on tmpfs for each batch in which a running process has changed its descriptors or code.
