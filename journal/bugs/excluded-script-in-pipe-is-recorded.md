# Open: `excluded-script-in-pipe-is-recorded`

**Found by** a review of the documented limits.

**Symptom.** An excluded script is recorded if its interpreter reads it from a pipe, as in `cat rotate_keys.sh | sh`.

**Cause.** Exclusion matches the names of files, and a pipe has none.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/excluded-script-in-pipe-is-recorded` in `test/reproducers` is expected to fail.
