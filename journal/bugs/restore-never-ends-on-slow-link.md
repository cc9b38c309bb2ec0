# A restore failed on a healthy link of 100 Mbit/s

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Five attempts each ended with "no quorum" after 10 s, and completed no run.
- **Cause:** Up to 256 streams share the link, and each had a fixed timeout for 4 MiB.
- **Fix:** That timeout does not pass while the group's connections transfer data, like the others.
- **Cost:** None.
- **Test:** `TestImportOfAStreamOutlastsTheTimeoutWhileItsLinkTransfers`.
