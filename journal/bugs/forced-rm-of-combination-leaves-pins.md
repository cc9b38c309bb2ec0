# A removed combination left its runs pinned

**Found by** an independent test of the operator's tools.

**Symptom.** After `rm --force` of a pinned combination, its runs never expired.

**Cause.** Only the pin of the name itself was removed.

**Fix.** The pins with that name's tag go too. Those of earlier releases have no tag, and stay until `unpin RUN`.

**Test.** `TestForcedRemovalOfACombinationWithdrawsOnlyItsPins`.
