# A killed `rm` blocked later pins and marks

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `rm` was killed after its intent. Once some repetitions had expired, `pin` and `mark` failed with "run is being expired".
- **Cause:** An intent of which some objects were gone counted as a partial removal.
- **Fix:** If the stores have tombstones for exactly the absent objects, those are not the one tombstone of that `rm`, and its intent is canceled for the rest.
- **Attempts:** The same rule for the intent of an expiry failed `TestNoPinIsConfirmedWithoutTheCode`, so it applies only to `rm`, of up to 8,192 objects.
- **Test:** `TestRunCanBePinnedAfterAKilledRemovalAndAnExpiry`.
