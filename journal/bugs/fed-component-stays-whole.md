# A component that another fed was ordered in one search of any size

**Found by** a review of the documented limits.

**Symptom.** At about 1 kB per request, a run of an hour would exhaust memory. That was not run.

**Cause.** Such a component was never divided.

**Fix.** From 4 million operations on it is divided into windows.

**Cost.** With windows 64 times smaller than the real ones, two `redis-device` recordings found as many orderings (99.94% and 99.85%) with no wrong `proven` or `likely` edge, but one of their live replays diverged at a queue. Smaller components therefore stay whole.

**Test.** `TestLargeFedComponentIsDivided` in `internal/analysis/causal`.
