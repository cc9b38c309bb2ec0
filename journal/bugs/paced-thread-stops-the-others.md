# A paced thread stopped the other threads of its process

- **Found by:** a review of the known limits.
- **Symptom:** with a paused agent, a thread that moved bulk data stopped one that renews a lease, for up to 2 s.
- **Cause:** pacing waited for a chunk in the middle of a record, and so with the run lock.
- **Fix:** a thread that has filled a chunk with bulk data waits right after its next call, before it takes the lock, until the ring has room for a record of that size.
- **Not covered:** a write that is far larger than the previous one, or a record of over half of the ring, still waits with the lock. Releasing it there would interleave two records.
- **Test:** `TestOnlyTheThreadWithBulkDataWaits`.
