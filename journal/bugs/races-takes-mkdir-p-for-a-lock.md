# `races` took `mkdir -p` for a lock

**Found by** an independent test of the fixes.

**Symptom.** Two scripts used one scratch directory around an unprotected update of a key, and `races` found no race.

**Cause.** Since `628fe7a0`, a successful `mkdir` by two actors was a lock, without evidence that `EEXIST` would have stopped either.

**Fix.** That rule is undone.

**Cost.** The requests under a real `mkdir` lock are [listed again](races-ignores-mkdir-lock.md).

**Test.** `TestSharedScratchDirectoryHidesNoRace`.
