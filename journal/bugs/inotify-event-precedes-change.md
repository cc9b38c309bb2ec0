# Replay delivered an inotify event before its change

- **Found by:** One failure of `TestReplayKeepsTheOrderThatScriptsWitness/inotify` in CI.
- **Symptom:** The watcher printed before the script whose `mkdir` had woken it, with status 0.
- **Cause:** A file operation was estimated to take effect after an eighth of its duration, like a request to a server. If the woken process took the writer's core, that
  estimate fell after the end of the read, and the edge was reversed. So it was for any read that overlapped a write, and for a range lock that waited for a lock of the whole file.
  The release of a shared lock even counted as a blocking call, which takes effect at its end.
- **Fix:** Changes and releases are placed at their entry, and reads at their exit. A read thus follows whatever it may have observed. The edge is still a `guess`.
- **Cost:** A read that overlaps a write without observing it is now always guessed to follow it, unless existence decides.
- **Test:** `TestNotificationFollowsChangeThatReturnsLater`, `TestReadFollowsWriteThatItOverlaps`, `TestRangeLockFollowsUnlockThatReturnsLater`.
