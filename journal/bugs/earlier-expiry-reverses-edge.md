# A time to live from before the run can reverse an edge

**Found by** an independent test of scripts.

One `INCR` runs from 0 to 1,500 ms and returns 1. Another runs from 10 to 15 ms and returns 2. Two histories give this recording:

1. The key is absent, and the first reply is slow.
2. The key starts at 1, expires at 1,000 ms, and the first request is slow.

**Failed attempt.** Each value of a Redis key that was observed before the key had certainly been found absent counted as possibly initial. That removed this edge, but made proofs depend on clocks.
With skewed clocks, 63 of 139 proofs became guesses in `TestAccuracyWithSkewedClocks`, and so did every chain of overlapping increments of a new counter. It was undone.

**Label.** The edge states `no_earlier_expiry`. See [assumptions](../edge-assumptions.md).

**Test.** `TestCounterAssumesNoEarlierExpiry` in `internal/analysis/causal`.
