# Open: `threaded-redis-fails-trace-check`

**Found by** an independent test of the fixes of the order.

**Symptom.** Among threaded scripts that share hot keys, a few edges hold their target's reply although they could hold its send. The effects keep their order, but `checktrace` fails, so `make mixed-run` can fail too.

**Cause.** The sweep is greedy: it moves a gate to the reply for a cycle that a later move opens anyway. That explained 25 of 40 reports in one run. The other 15 are the checker's: `followsTarget` ignores that a gate also waits for the sends that precede the effect of its source.

**Fix.** Not attempted; the checker was [left strict](mixed-run-edges-form-cycle.md).

**Test.** `TestKnownIssues/threaded-redis-fails-trace-check` in `test/reproducers` is expected to fail.
