# A damaged spool file hid a script after a reboot

**Found by** an independent test of the stores.

**Symptom.** With one wrong bit in the header of its spool file, a failed script was absent and its run was `succeeded`.

**Cause.** After a reboot that header is the only registration, and the agent continued the lease before it had read the spool.

**Fix.** If such a header cannot be read, or the spool has fewer files than the stopping agent counted, the agent opens a new lease. The window of the old one stays.

**Test.** `TestLostSpoolFileAfterARebootLeavesAGap`.
