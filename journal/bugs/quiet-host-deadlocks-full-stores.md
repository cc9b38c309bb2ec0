# Full stores stayed full if the waiting script's host started no other

- **Found by:** Independent test of the changes to retention.
- **Symptom:** The [fix of the deadlock](backlog-deadlocks-full-stores.md) released nothing for such a script, and sometimes none of its holds.
- **Cause:** The stores list only the leases that are behind, and unsaved events did not count. The first test had a lease that no store would list. A hold was released only if the index's summary matched the owner's streams, which it may not for hours.
- **Fix:** Leases report spooled events. Stores that refuse saves summarize each unfinished run again whenever it has changed.
- **Test:** `TestRunsStayWhileALiveHostSendsItsBacklog` uses a real table of leases.
