# Rings exceeded the host's quota while the agent was frozen

- **Found by:** an independent test of recording.
- **How it showed:** with ten busy scripts and a quota of 16 MiB, the ring files held up to 19.5 MiB after the agent was paused.
- **Cause:** the limits were computed from the chunks in use. A ring keeps the pages of its free chunks until it is trimmed, and their quota had already gone to other rings.
- **Fix:** the agent counts the chunks that have pages. The same scenario held at most 15.9 MiB in six runs.
- **Cost:** after a burst, a ring's part of the quota reaches the others up to 2 s later.
- **Test:** `TestPagesOfFreeChunksCountAgainstHostQuota`.
