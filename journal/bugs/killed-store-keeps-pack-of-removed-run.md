# A killed store kept a part of a removed run

- **Found by:** The fault scenario `removal`, in one of three runs of the whole test suite. After `rm` and a kill of the store, `repack/start/` still had 13 MB of a pack of that run.
- **Cause:** The index of the starts decodes a failed script in a cache of its own, and deleted that only when the decoding returned. After a kill it stayed until the next such decoding.
- **Fix:** The store deletes that directory when it starts, and when the decoding child fails. The caches of the triage and of trailing replays were already deleted at a start.
- **Test:** `TestPackOfAnInterruptedDecodingIsDeleted`.
