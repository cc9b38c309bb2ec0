# `mkdir -p` followed the creation of another directory of that name

**Found by** an independent test of the fixes of the order.

**Symptom.** `mkdir -p b/logs` was ordered after another script's creation of `a/logs`, so a gap of that script stopped this one too.

**Cause.** Since `7306327c`, each `EEXIST` may be a lock, and followed the last change of that base name in any directory.

**Fix.** `mkdir -p` and `os.makedirs` check the directory that they have found. The refusal now follows no change after that `st_ctime`, nor one after an earlier such check or creation, unless the name was removed since. A directory that the script enters is no lock.

**Cost.** A bare `mkdir` shows no age and keeps its guess. So does a directory whose entries changed after the other creation and before its first check.

**Test.** `TestExistingDirectoryFollowsOnlyACreationThatCanBeItsOwn`.
