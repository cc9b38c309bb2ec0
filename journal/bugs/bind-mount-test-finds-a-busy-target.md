# `TestFilesBehindBindMountsReplay` failed in 1 of 15 runs

- **Found by:** A developer of the client, also on release 0.5.0.
- **Symptom:** `umount: target is busy`.
- **Cause:** Probably the agent had not yet taken the descriptor that `cksum` had sent it, which keeps a mount busy. The manual says so, and only a recorded `umount` waits for it. An independent test saw an immediate unrecorded `umount` fail in 3 of 60 tries with 0.5.0.
- **Fix:** The test repeats its unrecorded `umount` for up to 5 s. Its assertion is unchanged.
- **Cost:** None.
- **Test:** The test itself.
