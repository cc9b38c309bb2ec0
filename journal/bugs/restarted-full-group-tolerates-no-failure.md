# A full group tolerated no failure after a restart

- **Found by:** Independent test of the operator's tools.
- **Symptom:** With one of its stores down, `replay` and `pin` failed for the whole fleet. The group could not be backed up.
- **Cause:** Full stores hold different ends of the last saves, and refused each other's, so none was caught up again.
- **Fix:** To catch up, a store may use half of its reserve, or exceed its quota by half, up to 128 MiB.
- **Cost:** That much beyond `disk_quota`. A store that lacks more still cannot catch up.
- **Test:** `TestFullStoresCatchUpWithASmallTailAndTolerateAFailure`.
