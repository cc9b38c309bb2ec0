# `rm` left quarantined parts in another group

- **Found by:** Independent test of the operator's tools.
- **Symptom:** With two groups, 14 of 64 removed runs were still in the quarantine.
- **Cause:** A tombstone has only hashes, and a store learned the run's name only from a stream that it served.
- **Fix:** The command discards the parts itself, and says so if a store does not answer.
- **Test:** `TestRemovalDeletesQuarantinedPartsInEveryGroup`.
- **Cost:** A notice whenever a store is down during `rm`.
