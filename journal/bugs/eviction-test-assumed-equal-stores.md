# The eviction test assumed that all stores hold the same bytes

- **Found by:** CI. The test then failed in 6 of 20 concurrent runs.
- **Symptom:** `TestOldestPublishedDataMakesRoomForSaves` found the stores writable where it expected "no quorum". Once, both runs were evicted.
- **Cause:** The test, not the product. Since 3e82d408 a window has two copies, and the hash of its name selects the spare. Each run had one window, named after a random stream, and the quota was the size of store 0. If each of the other two stores was the spare of one window, only store 0 was full. If a full store lacked the older run's window, evicting that run freed too little there.
- **Fix:** Each run has three windows with different spares, and the quota is the size of the smallest store. The assertions are unchanged.
- **Test:** The same one. The other tests of this package that derive a quota from one store save no windows or checkpoints.
