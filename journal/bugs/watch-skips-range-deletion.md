# `watch` ran past the deletion of a range

**Found by** an independent test of the operator's tools.

**Symptom.** `watch vlan` did not stop at a `FLUSHDB` that `history --key vlan` lists.

**Cause.** It compared only the names of keys.

**Fix.** It uses the test for ranges that `history` uses.

**Cost.** None was measured.

**Test.** `TestWatchStopsAtADeletionOfAllKeys`.
