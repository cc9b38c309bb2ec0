# `rm` during an upload made the agent repeat it without end

- **Found by:** independent test of the stores.
- **Symptom:** the blocks of a removed run reappeared every 10 to 15 s, and the host's link stayed saturated.
- **Cause:** the blobs were linked under the removed stream, so the stores deleted them before the upload ended. Without heartbeats the agent did not learn of the removal.
- **Fix:** a rejected heartbeat cancels the upload, which starts again under the new stream. The stores delete that as the remainder of a removed script.
- **Test:** `TestLongUploadHasHeartbeatsAndRestartsAfterRemoval`.
