# `reverse-continue` skipped the hits of a host whose clock was behind

- **Found by:** an independent test of the core, with 20 ms of skew.
- **Cause:** it returned to the hit with the latest wall time. The consistent cut before that hit also undid causally later ones.
- **Fix:** it takes the latest hit whose cut undoes no other, and leaves the other processes after their last hits.
- **Test:** `TestBreakpointStopsAtEveryHitWhateverTheWallClock`.
