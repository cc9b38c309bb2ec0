# A start in a spool brought a removed run back without a notice

**Found by** an independent test of the stores.

**Symptom.** `rm` printed nothing, and the run returned with a script that had joined it during an outage.

**Cause.** A removal names the streams and scripts that the stores have.

**Fix.** `rm` of a named run names the hosts whose scripts are unconfirmed for 5 s. Unlike a window, that counts an outage of the stores.

**Not fixed.** The run still returns. To prevent that, a tombstone would need a time, and a host's wrong clock would then delete a later start of that name.

**Test.** `TestRemovalSaysThatAHostMayStillHaveScriptsOfTheRun`.
