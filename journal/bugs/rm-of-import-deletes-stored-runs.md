# Deleting an import by its ID deleted the runs in the stores

**Found by** an independent test of the operator's tools.

**Symptom.** `rm --force ID` deleted two pinned runs and kept the import, without a message.

**Cause.** An import has the ID of its original, and every name is looked up in the stores first.

**Fix.** For `rm`, an ID means the import if there is one. It says which copy stays.

**Test.** `TestRemovalOfAnImportByItsIDLeavesTheStoredRun`.
