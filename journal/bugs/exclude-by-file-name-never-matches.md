# A file name in `recording.exclude` never matched

**Found by** an independent test of the operator's tools.

**Symptom.** `rotate_keys.sh` was recorded although the list named it.

**Cause.** The default name of a script lacks the extension.

**Fix.** `exclude` also compares the file name from which the name was derived.

**Test.** `TestFileNameInExcludeMatchesTheScript`.
