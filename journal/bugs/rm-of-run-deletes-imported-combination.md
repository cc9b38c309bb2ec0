# `rm` of one run deleted an imported combination

**Found by** an independent test of the operator's tools.

**Symptom.** `rm RUN` of a run that had left the stores deleted a whole import that contained it, without `--force`, and even after `pin`.

**Cause.** The removal of an import preceded both checks of `--force`, and `pin` saved nothing for an import.

**Fix.** An imported combination is removed only by its ID and with `--force`. `pin` writes a file beside the import, which `rm` and `ls --json` read.

**Test.** `TestImportNeedsForceLikeAStoredRun`.
