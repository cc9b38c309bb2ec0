# A restart of the agent reset the quota of a script

**Found by** comparison of the promises in the manual.

**How it showed.** A daemon could record `script_quota` again after each restart.

**Cause.** The count was only in memory.

**Fix.** With a quota, the agent saves the count beside the ring at each 1/1,024 of it.

**Cost.** Events that a killed agent had read but not saved count twice.

**Test.** `TestScriptQuotaIsCountedAcrossRestarts`.
