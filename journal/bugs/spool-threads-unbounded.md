# An agent on a stalled disk had 3,000 threads

- **Found by:** a fault test, on a disk that other programs had saturated.
- **Symptom:** the thread count grew with the number of runs. The Go runtime ends a process at 10,000.
- **Cause:** each stream wrote its spool files concurrently with all others, and each blocked sync holds a thread.
- **Fix:** at most 256 spool files are written at once.
- **Test:** `TestStalledDiskBlocksABoundedNumberOfSpoolWrites`.
