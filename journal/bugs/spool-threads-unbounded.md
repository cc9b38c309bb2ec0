# An agent on a stalled disk had 3,000 threads

- **Found by:** `faultcheck local failover-retention`, on a disk that other programs had saturated.
- **Cause:** Each stream wrote its spool files concurrently with all others, and each blocked sync holds a thread. The Go runtime ends a process at 10,000.
- **Fix:** At most 256 spool files are written at once.
- **Test:** `TestStalledDiskBlocksABoundedNumberOfSpoolWrites`.
