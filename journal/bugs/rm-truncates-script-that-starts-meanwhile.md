# `rm` deleted the start of a script that began while it waited for a store

- **Found by:** an independent test of the operator's tools.
- **Symptom:** with one store paused, a script that started within 2 s after `rm` lost its first events. The rest had a `data_loss` gap, and never expired.
- **Cause:** the tombstones of the scripts came from the listing before the wait for the quarantines, and that of the streams from one after it.
- **Fix:** `rm` lists the run again after the wait. A script can still start during the scan that follows, which is part of [an open issue](rm-deletes-run-pinned-meanwhile.md).
- **Cost:** one more listing for each run.
- **Test:** `TestScriptThatStartsAfterTheFirstListingOfARemovalIsRemovedWhole`.
