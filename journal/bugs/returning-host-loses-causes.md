# The cause of a failure expired while its host sent its backlog

- **Found by:** Independent test of the changes to retention.
- **Symptom:** Expiry waited during a partition. After it, the writer expired in the seconds before the failure arrived.
- **Cause:** The wait ended with the host's first renewal, which covered only registrations. The wait for holds counts from when a failure is saved, which was after the writer had become due.
- **Fix:** A host counts until its spooled events are saved, and its wait applies until the holds have passed the end of that.
- **Test:** `TestRunsStayWhileALiveHostSendsItsBacklog`, `TestRunsStayUntilTheFailureOfAReturnedHostHasItsHolds`.
