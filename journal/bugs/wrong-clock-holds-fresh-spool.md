# A fresh spool file was held back as weeks old, without a gap

**Found by** an independent test with wrong clocks.

**Symptom.** A host booted 40 days behind and without a network. Its failed script was held back after the next boot, and the run was `succeeded`.

**Cause.** An old file whose origin no store has may belong to a removal that is forgotten. But the origin of a start in an outage was never saved.

**Fix.** A file says whether its registration was unsaved when it was written, and such a file is not held for its age.

**Cost.** A copy of such a file that is restored over three weeks after the removal of its run brings that script back.

**Test.** `TestOldFileOfAScriptThatNoStoreKnewIsNotHeld`.
