# `rm` deleted a run that was pinned while it waited for a store

- **Found by:** an independent test of the operator's tools.
- **Symptom:** with one store paused, `pin` succeeded within 2 s after the start of `rm`, which then deleted the run without `--force`.
- **Cause:** `rm` checked the pins only in its first listing. The [wait for the quarantines](rm-deletes-pinned-quarantined-run.md) and the scan of the run came between that and the removal.
- **Fix:** it checks again before the tombstones of running scripts, and in the listing from which it builds the run's tombstone. The removal of a combination checks again after its search for other names. A [short window](rm-deletes-run-pinned-meanwhile.md) remains.
- **Cost:** one more listing for a combination, or a run with a running script.
- **Test:** `TestRemovalRefusesARunThatIsPinnedAfterItsFirstListing`, `TestRemovalRefusesACombinationThatIsPinnedAfterItsFirstListing`.
