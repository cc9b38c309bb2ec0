# A device's notice counted as a rejection

**Found by** an independent test of the clients and connectors.

**Symptom.** An applied IOS setting was listed as `failed`, and had no edge to the read that saw it.

**Cause.** The pattern for errors also matched `% Not all config may be removed`, and log lines with words such as "blocked".

**Fix.** Log lines, warnings and that notice are removed first. Other notices that start like an error still count as one.

**Test.** `TestNoticeOfDeviceIsNoRejection` in `internal/analysis/causal`.
