# `export -p` did not list a secret that another script identified

**Found by** an independent test of the operator's tools.

**Symptom.** `export -p push` said that no secret was recognized, although the file held a password that `logs -p push` masked.

**Cause.** Only the selected scripts were searched for telling contexts.

**Fix.** The secrets of the whole recording are also searched for in the selected scripts.

**Cost.** `export -p` reads the whole recording once more.

**Test.** `TestExportListsSecretThatOnlyAnOmittedScriptIdentifies` in `internal/cli`.
