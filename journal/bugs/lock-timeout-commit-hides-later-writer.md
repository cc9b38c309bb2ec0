# A commit after a lock timeout hid a later writer

- **Found by:** an independent test of the [fix for lock timeouts](rollback-on-timeout-counts-as-commit.md).
- **How it showed:** after error 1205 and `COMMIT`, another script changed the row without naming its key. `why` named the `COMMIT` as the source of the new value.
- **Cause:** only writes that name the row could explain a changed value, so the commit counted as rolled back.
- **Fix:** every overlapping write can explain it, and a read that shows one write of the commit confirms them all.
- **Cost:** indexes are rebuilt.
- **Test:** `TestWriteWithoutAKeyDoesNotRefuteACommitAfterALockTimeout` in `analysis/causal`.
