# A saved summary hid a loss for good

- **Found by:** Independent test of the operator's tools.
- **Symptom:** A reader of release 0.2.0 sealed runs that had lost their home group as complete, and later releases trusted that.
- **Cause:** A summary was final for as long as the streams were unchanged.
- **Fix:** Each command that opens a run, and each look of the maintenance, checks its links and blobs. A record marks a recording as outdated until the data returns.
- **Test:** `TestStoresFindCodeThatIsLostAfterTheSeal`, `TestStoresFindLinksThatAreLostAfterTheSeal`.
- **Cost:** One store reads the manifest of each run at each look, which is daily for an unchanged one. Until then `ls` shows the saved summary.
