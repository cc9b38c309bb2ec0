# A later check of a shorter path hid the missing file from `why`

**Found by** an independent test of [an earlier fix](cp-destination-probe-blamed.md).

**Symptom.** A script failed to open `release.tar.gz`, and its clean-up checked for `release`. `why` identified no cause.

**Cause.** `reportsLaterCheck` accepted the checked path as any word of the message, even inside the name of the missing file.

**Fix.** The message must have the checked path in single quotes, as those of `cp` do.

**Cost.** A program that does not quote its paths can again have an earlier probe blamed.

**Test.** `TestFixedIssues/cleanup-check-hides-missing-file` in `test/reproducers`.
