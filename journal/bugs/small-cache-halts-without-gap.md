# A replay halted at a small mapped cache, and `ls` showed no gap

- **Found by:** ten recordings of a reader whose 8 KiB file another process rewrote every 20 ms. One halted.
- **Cause:** the shim compared read-only memory only after calls. A change between two calls was recorded after the script had seen it, and looked like one during the call.
- **Fix:** it also compares before each call, and the first difference that it finds there is a gap. Marking every change would have given a gap to each script that waits for its writer, although those replay.
- **Test:** `TestSmallCacheThatChangesBetweenCallsIsListedAsGap`.
- **Cost:** one more comparison of such a mapping for each access. A script whose file changes while it computes gets the gap even if it reads only after a later wait. Its replay passes that gap.
