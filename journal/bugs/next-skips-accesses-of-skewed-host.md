# Open: `next-skips-accesses-of-skewed-host`

**Found by** an independent test of the fixes of the debugger.

**Symptom.** The debugger's `next` and `reverse-next` can skip accesses of a host whose clock differs.

**Cause.** From reading: `findAdjacentTarget` compares the wall times of different hosts.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/next-skips-accesses-of-skewed-host` in `test/reproducers` is expected to fail.
