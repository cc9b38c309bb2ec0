# A long upload to a rebuilt group started over without end

- **Found by:** Independent test of the stores.
- **Symptom:** After 2 minutes the agent had sent 350 MiB for a file of 40 MiB, and no run was listed.
- **Cause:** A link precedes its blobs and its stream. With one group, the maintenance removed a link without a stream after one pass.
- **Fix:** Unless its stream or script was removed, the link gets 12 hours.
- **Test:** `TestLinkWaitsForTheStreamOfALongUpload`.
- **Cost:** The blobs of an abandoned upload stay for that long.
