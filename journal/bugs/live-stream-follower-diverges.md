# `XREAD` with `$` diverged

**Found by** an independent test with real programs.

**Symptom.** The scratch service returned no entry.

**Cause.** The entry is added before the read is forwarded, so `$` meant that entry.

**Fix.** `$` becomes the ID before the first recorded entry.

**Test.** `comparison_test.go` in `internal/replay/live`.
