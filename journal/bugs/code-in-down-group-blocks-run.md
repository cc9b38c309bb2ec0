# A run could not be opened while the group with its code was down

**Found by** an independent test of the stores.

**Symptom.** `ps`, `logs`, `why` and the replay of a script from the outage failed with "read the template".

**Cause.** The manifest named blobs that only the absent group had, and opening a recording reads those of all scripts.

**Fix.** Such a blob is omitted like a lost one, with an `unverified` gap. That recording is never saved.

**Test.** `TestRunOpensWhileOnlyAnAbsentGroupHasItsCode`.
