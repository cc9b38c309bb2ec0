# A command waited for a slow follower without a limit

- **Found by:** The mixed run with `--faults outages` on saturated cores. `logs` took over 180 s for 2 million accesses.
- **Cause:** The follower has a low priority and serves requests in order, also those whose commands have ended. Each recording from an outage made it rebuild the index. Meanwhile it reported progress, so the command kept waiting.
- **Fix:** A command waits a minute plus 5 µs for each event, and then builds what it lacks. The follower still serves abandoned requests.
- **Test:** `TestReaderStopsWaitingForASlowFollower`.
