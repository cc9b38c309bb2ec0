# While one group ran empty, another deleted the name of a combination

- **Found by:** an independent test of the operator's tools.
- **Symptom:** after the restore of the group both runs returned, but the name was gone.
- **Cause:** a run without streams kept its summaries only if their manifest was readable. That of a combination can be in the lost group alone, so the other group collected its copies of the summary. Their tombstone then looked like the removal of the run, which ends the name.
- **Fix:** the summary of a combination without a manifest counts as lost unless the link to that manifest has a tombstone.
- **Cost:** if the group is never restored, those records stay until `rm --force`, like the run's code.
- **Test:** `TestCombinationOutlastsAnEmptyRebuildBeforeTheRestore`.
