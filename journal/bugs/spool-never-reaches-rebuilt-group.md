# A long upload to a rebuilt group started over without end

- **Found by:** Independent test of the stores.
- **Symptom:** After 2 minutes the agent had sent 350 MiB for a file of 40 MiB, and no run was listed.
- **Cause:** A link precedes its blobs and its stream. With one group, the maintenance removed a link without a stream after one pass.
- **Fix:** Unless its stream or script was removed, the link gets 12 hours.
- **Test:** `TestLinkWaitsForTheStreamOfALongUpload`.
- **Cost:** The blobs of an abandoned upload stay for that long.
- **The state of such a run:** It is `lost`, not `failed`, if the erased disks had confirmed the script's end, which an agent may read before the last events of a child. Of 24 trials, all 7 that `ls` showed as `failed` before the rebuild were `lost` after it, and 16 of the other 17 became `failed`.
