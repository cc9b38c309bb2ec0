# Open: `merge-deletes-combined-run-in-two-groups`

**Found by** an independent test of the fixes of the stores.

**Symptom.** With two groups, restored runs that only a failed combination keeps become `lost` if a store starts with a later backup, before which they had expired.

**Cause.** From reading: `readCoverage` sees only its own group. `CopyCoverage` copies pins and marks to the other groups, but not the record of a kept combination.

**Fix.** `76144b8f` fixed the case of one group. This one was not attempted.

**Test.** `TestKnownIssues/merge-deletes-combined-run-in-two-groups` in `test/reproducers` is expected to fail.
