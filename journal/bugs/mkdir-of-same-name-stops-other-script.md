# Open: `mkdir-of-same-name-stops-other-script`

**Found by** an independent test of the fixes of the order.

**Symptom.** `mkdir -p b/logs` is ordered after another script's creation of `a/logs`, so a gap of that script stops this one too. This is a regression.

**Cause.** Since `7306327c`, each `EEXIST` may be a lock, and follows the last change of that base name in any directory.

**Fix.** Not attempted. Undoing that commit would leave `mkdir` locks behind a symbolic link unordered, which is worse.

**Test.** `TestKnownIssues/mkdir-of-same-name-stops-other-script` in `test/reproducers` is expected to fail.
