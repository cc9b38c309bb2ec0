# A passing run of a failed combination expired after its group was restored

- **Found by:** an independent test of the operator's tools.
- **Symptom:** the combination was sealed after the backup, and the group ran empty for 10 s before its restore. The passing run then got an expiry time.
- **Cause:** a run without streams kept its summaries only if their manifest was readable. That of a combination can be in the lost group alone, so the other group collected its copies of the summary, which the backup did not have.
- **Fix:** the summary of a combination without a manifest counts as lost unless the link to that manifest has a tombstone. The record of a combination of one run had the same fault, and now stays with its lost streams as a pin does.
- **Test:** `TestCombinationOutlastsAnEmptyRebuildBeforeTheRestore`.
