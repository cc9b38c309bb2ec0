# Open: `added-stderr-line-in-substitution-diverges`

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` diverges at an added `echo >&2` while standard output is captured or redirected, as in `$(...)`.

**Cause.** The shell saves and replaces descriptor 1. It is not a stream of the script there, so replay requires those calls to be in the recording.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/added-stderr-line-in-substitution-diverges` in `test/reproducers` is expected to fail.
