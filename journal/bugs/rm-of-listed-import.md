# `rm` with a filter removed a run that it had skipped

- **Found by:** Comparing `ls` before and after `rm --host` with its dry run, on a host that had imported an earlier recording of the run.
- **Cause:** A listed import was removed by its ID, which resolves to the stored runs first. With `--force`, an imported combination took its passing runs along. A blank `--until` also selected every run.
- **Fix:** A listed import is removed from the import directory, without resolving a name. A blank value is a usage error.
- **Tests:** `TestRmOfAnImportKeepsTheStoredRun`, `TestRmWithFiltersRemovesOnlyWhatTheyName`.
