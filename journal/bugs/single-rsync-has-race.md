# `races` listed a race within one `rsync`

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** The generator's check raced with the receiver's rename.
- **Cause:** Two processes read one socket pair, so its edges were inferred, and only recorded ones ordered requests.
- **Fix:** Within one script, every edge of a message orders them.
- **Test:** `TestSharedPipeOrdersTheProcessesOfAScript`.
- **Cost:** None known.
