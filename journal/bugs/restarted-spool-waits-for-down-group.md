# A restarted agent sent no spool while one group was down

**Found by** an independent test of the stores.

**Symptom.** Two failures were `unknown` until the other group returned.

**Cause.** Before it sends a recovered file, the agent asked every group whether its run was removed.

**Fix.** `rm` leaves a tombstone or a marker in each group, so the file is sent if the running groups have neither. Any other decision still waits.

**Cost.** If only the absent group knows of the removal, as after a later `add-group`, the spooled part returns.

**Test.** `TestRecoveredSpoolIsSentWhileAGroupIsDown`.
