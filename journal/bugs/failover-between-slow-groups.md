# Nothing was saved while all groups were slow

- **Found by:** `faultcheck local failover-retention`, on a disk that other programs had saturated.
- **Cause:** A stream left each group after at most 1.6 s without a confirmation, since the other still answered status requests. If a sync took longer everywhere, it moved back and forth for ever.
- **Fix:** A group that answers is not left for one that has stalled in the last 10 s.
- **Test:** `TestStreamIsSavedIfAllGroupsAreSlow`.
