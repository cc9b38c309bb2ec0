# `verify` reported an intact older recording as lost

**Found by** independent tests of the stores and of the operator's tools.

**How it showed.** With more than eight later recordings, all three stores failed with "manifest: not found".

**Cause.** The stores had replaced the manifest by a delta, which `verify` did not read.

**Fix.** It rebuilds the manifest from the deltas and the base of each store, without the cache.

**Test.** `TestSupersededRecordingPassesVerification` in `internal/recording/retention`.
