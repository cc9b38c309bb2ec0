# A run was `lost` during a long upload

- **Found by:** independent test of the stores.
- **Symptom:** `ls --failed` listed a running script while its agent uploaded 90 MiB at 100 Mbit/s.
- **Cause:** the heartbeats stopped at any spool file with an origin, which was meant for those of an earlier agent.
- **Fix:** they stop only at a recovered file, and list the scripts of the spooled uploads.
- **Test:** `TestLongUploadHasHeartbeatsAndRestartsAfterRemoval`.
