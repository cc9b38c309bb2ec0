# Open: `restored-run-stays-lost`

**Found by** an independent test of the fixes of the stores.

**Symptom.** If two groups are restored from one backup a minute apart, runs that had expired or been removed since can stay `lost`.

**Cause.** From reading: the stores seal the registration alone. `selectStrayLinks` then deletes the restored links of the event stream, since the other group has its tombstone.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/restored-run-stays-lost` in `test/reproducers` is expected to fail.
