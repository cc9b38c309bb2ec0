# The failing attempt of check counted as production

- **Found by:** an independent test with faults of a fleet.
- **Symptom:** `why` blamed the scripts of an attempt for a real failure, `history --since` listed their requests, and `failures` reopened a group.
- **Cause:** the imported attempt has the real addresses and the present time, and nothing marked it.
- **Fix:** its scripts have a label. Searches across runs and `failures` omit it, and its own `why` searches no other run. An attempt of an earlier release lacks the label, and must be removed.
- **Test:** `TestFailingAttemptIsNoEvidenceAboutProduction`.
