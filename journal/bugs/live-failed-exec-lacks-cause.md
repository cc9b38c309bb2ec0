# A failed `EXEC` diverged on an identical server

**Found by** an independent test, as a regression of an unreleased fix.

**Symptom.** The replay diverged if only `PFCOUNT`, `INCRBY key 0` or a time to live from before the recording had aborted the transaction.

**Cause.** Only a recorded mutation counted as a cause.

**Fix.** Those reads count too. If nothing recorded explains the abort, the scratch server is asked whether a watched key has a time to live, or has expired since the script read it.

**Cost.** None measured.

**Test.** `TestFailedExecWithoutAChangedValue` in `internal/replay/live`.
