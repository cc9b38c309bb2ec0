# `--from` let a restored script run before its predecessors

- **Found by:** A review of the documented limits.
- **Cause:** The gates of the skipped part were dropped, although another script with an earlier checkpoint had yet to reach their sources.
- **Fix:** The last of them on each process holds the first event. They are still dropped if a script has a gap ahead, which would otherwise halt the others. Paths through a skipped part to a third process stay open: a gate does not say how far its process had come.
- **Test:** `TestRestoredProcessWaitsForThePredecessorsOfItsSkippedPart`.
