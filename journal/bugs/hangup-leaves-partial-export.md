# A closed terminal left a partial export behind

**Found by** an independent test of the operator's tools.

**Symptom.** After `SIGHUP`, a hidden temporary file with unmasked secrets stayed beside the output.

**Cause.** Commands that clean up handled only `SIGINT` and `SIGTERM`.

**Fix.** They handle `SIGHUP` too, unless it is ignored, as under `nohup`.

**Cost.** None.

**Test.** `TestHangupLeavesNoPartialExport` in `internal/cli`.
