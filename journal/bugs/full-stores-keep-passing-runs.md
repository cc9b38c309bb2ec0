# Open: `full-stores-keep-passing-runs`

- **Found by:** A review of the documented limits.
- **Symptom:** When all groups are full, passing runs stay for their retention period, and new scripts run unrecorded with a `refused` gap, also those that fail.
- **Cause:** Nothing expires before the time that `ls` has shown.
- **Why it is open:** Whether a script will fail is unknown at its start, so room is needed for all. Making it would delete saved runs before their promised time, and would let one agent expire the others' runs by filling the disks. Only the [neighbors beyond the bound](failure-keeps-only-64-neighbors.md) have no such promise, and they go when the stores are half full.
- **Test:** `TestPassingRunsMakeRoomInFullStores` is expected to fail.
