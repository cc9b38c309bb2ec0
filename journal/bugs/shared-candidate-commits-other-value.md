# A commit was taken to install its own value from a shared candidate

**Found by** a review of the documented limits.

**Symptom.** Two Junos sessions set one key. A read that saw the first commit got a `likely` edge from the second, which it overlapped.

**Cause.** A decoder sees only its own session.

**Fix.** Inference gives the commit the last value that the candidate got, or an unknown one if edits overlap. The summary of the commit still lists what its own session typed.

**Test.** `misleading_test.go` in `internal/analysis/causal`.
