# A killed session released its locks before a `FETCH` in a live replay

**Found by** an independent check of a fix.

**Symptom.** A `SKIP LOCKED` cursor returned the row that it had skipped. Likewise `NOWAIT` succeeded after an unrelated insert.

**Cause.** Any write or lock that might overlap the session's locks counted as evidence that it was dead, and `FETCH` did not count as an observer.

**Fix.** A statement that has a trial is such evidence only for the same key. If its trial fails, the session is closed and the search goes on.

**Cost.** None measured.

**Test.** `TestEndedSessionKeepsItsLocksForTheirObservers` in `internal/replay/live`.
