# `rm` deleted the only copy of a pinned run

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `rm` of a reused name, without `--force`, silently deleted a pinned start in a quarantine.
- **Cause:** The command checked only the served pins, and the store discarded all quarantined objects of the name.
- **Fix:** The command asks the quarantines first. A store keeps a pinned part unless it is told to discard it, which also covers earlier clients and a store that was down.
- **Test:** `TestPinInAQuarantineIsOverriddenOnlyByForce`.
- **Cost:** One more request to each store for each run, and up to 2 s if a store is frozen.
