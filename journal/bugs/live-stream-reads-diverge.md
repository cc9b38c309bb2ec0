# A blocked `XREAD` preceded the `XADD` whose entry it returned

**Found by** an independent check of a fix.

**Symptom.** With an explicit ID the only edge was a reversed guess, and a live replay diverged. It also diverged at a claim with a minimum idle time.

**Cause.** Only a generated ID was a message. A replay skips the time for which entries were idle.

**Fix.** An explicit ID is a message without a revision, which is matched by value. The entries that a claim returned are backdated while it runs, and `XPENDING` is filtered by them.

**Cost.** None measured.

**Test.** `TestBlockedReadFollowsAnExplicitStreamID` and `TestClaimGetsTheEntriesThatWereIdle` in `internal/replay/live`.
