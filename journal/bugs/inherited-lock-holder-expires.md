# The holder of a lock on an inherited file expired

- **Found by:** Independent test of the fixes to retention.
- **Symptom:** Two runs started with `9>>job.lock`. One failed in `flock -n 9`, and the one that held the lock expired.
- **Cause:** An inherited file counts as redirected output, which many scripts share, and a lock on its descriptor added nothing.
- **Fix:** Segment headers name the locked descriptor, and the summary turns that into a write of the file. Still open: a file that is inherited for reading on another descriptor than 0 is not related to a run whose output goes there, since a registration lacks the access mode.
- **Test:** `TestLockOfAnInheritedFileRelatesRuns`.
- **Cost:** None.
