# A command stopped waiting while the agent uploaded a large program

- **Found by:** tests on overloaded cores.
- **Symptom:** the first run of Node.js on a cluster was sealed with one access and a `lost_tail` gap.
- **Cause:** a command waits 10 s for an agent that reports no progress, and a mapped file is one blob, of 100 MB for Node.js.
- **Fix:** each 64 KiB of any blob counts as progress the first time that an upload reads it.
- **Test:** `TestUploadOfProgramCountsAsProgress`.
