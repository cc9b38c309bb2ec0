# Open: `source-ignores-edit-of-renamed-file`

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` says `reproduced` without running an edited file that the script reads only after renaming or linking it.

**Cause.** Files are served by path, and `ApplyFileCall` does not keep the origin of a new name.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/source-ignores-edit-of-renamed-file` in `test/reproducers` is expected to fail.
