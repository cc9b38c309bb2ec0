# A command waited for a slow follower without a limit

- **Found by:** The mixed run on saturated cores.
- **Symptom:** `logs` took over 180 s for 2 million accesses.
- **Cause:** The follower has a low priority and serves requests in order. Meanwhile it reported progress, so the command kept waiting.
- **Fix:** A command waits a minute plus 5 µs for each event, and then builds what it lacks.
- **Test:** `TestReaderStopsWaitingForASlowFollower`.
- **Cost:** The follower still serves the abandoned request.
