# Open: `rm-deletes-run-pinned-meanwhile`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `pin` and `rm` without `--force` both succeed, and the run is gone.
- **Cause:** `rm` saves no intent, so a `pin` that runs entirely between its last listing and its tombstone sees nothing of it. Likewise, a script that starts between its scan of the run and its tombstone can lose its first events, and keep the rest with a gap.
- **Fixed in part:** the window [was 2 s or more](rm-ignores-pin-during-wait.md) with a paused store. It now takes an `rm` that stalls at that point for as long as a whole `pin`.
- **Lead:** use the intent of an expiry (`removeUnderIntent`). This was not tried. An intent holds one tombstone with exact lengths, whereas `rm` saves several, also for streams that still grow, and an interrupted `rm` would then delay each `pin`.
- **Test:** `TestPinAndTombstoneOfARemovalDoNotBothSucceed` is expected to fail.
