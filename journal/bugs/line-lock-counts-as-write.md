# A lock of a line protocol counted as a write of the value

- **Found by:** An independent test of the reports.
- **Symptom:** `LOCK eth1` was the lost write of a "lost update", and reads of `eth1` lost their proven edges.
- **Cause:** Locks and values had one namespace.
- **Fix:** If the grammar has an `unlock`, locks are in the namespace `lock`. Without one, a lock creates the key, which a `delete` removes.
- **Cost:** `history` names such a key `lock:eth1`.
- **Test:** `TestLockOfALineProtocolIsApartFromTheValue`.
