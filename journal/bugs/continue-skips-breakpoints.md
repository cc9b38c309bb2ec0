# `continue` ran past matching accesses

- **Found by:** An independent test of replay.
- **Symptom:** Five of ten announced stops were missed when a thread waited for a `flock`.
- **Cause:** Only the earliest hit was pinned. To open its gate, the player ran other processes through their hits.
- **Fix:** No process passes its next hit. If the gate needs that, the player stops there first.
- **Test:** `TestContinueStopsAtHitsThatABlockedThreadWaitsFor`.
