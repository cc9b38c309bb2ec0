# `retention = "3M"` meant three minutes

**Found by** independent test of the operator's tools.

**How it showed.** The setting was accepted, so passing runs would expire after three minutes instead of three months.

**Cause.** Durations were converted to lower case before parsing.

**Fix.** A duration whose only unit is `M` is rejected.

**Cost.** A file with such a value must be corrected before the upgrade.

**Test.** `TestDurationThatMayMeanMonthsIsRejected` in `internal/fleet/config`.
