# Open: `added-bash-echo-reorders-environment`

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` diverges if an `echo` is added before the first external command of a bash script.

**Cause.** After a builtin, bash moves `_` to the end of the environment. Replay compares the variables in order, and does not say which differs.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/added-bash-echo-reorders-environment` in `test/reproducers` is expected to fail.
