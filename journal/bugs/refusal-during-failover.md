# A start was refused although another group had recovered

- **Found by:** `faultcheck local failover`.
- **Cause:** A group that had stalled in the last 10 s was no target for a failover, so two outages in quick succession left none.
- **Fix:** An earlier stall only lowers a group's preference. Only a current one excludes it.
- **Test:** That scenario.
