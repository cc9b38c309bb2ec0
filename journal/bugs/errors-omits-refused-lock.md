# `dump --errors` omitted a refused lock

**Found by** an independent test of the operator's tools.

**Symptom.** It printed nothing for a script that failed at `flock -n`.

**Cause.** `EAGAIN` counted as "not ready" for every call, and a lock on a directory or on the script itself as code loading.

**Fix.** `EAGAIN` is an error of a lock, a semaphore, `connect` and `fork`.

**Cost.** None was measured.

**Test.** `TestErrorsIncludeRefusedLocksAndFailedWritesOfCode`.
