# A request that timed out or got a 5xx did not follow its cause

**Found by** an independent test of management scripts.

**Symptom.** Replay injected the error before the write that caused it.

**Cause.** A request without a known end got no `unseen_conflict` edge, although its start is known.

**Fix.** It is a target of these edges, and still no source.

**Cost.** None measured.

**Test.** `TestRequestWithUnknownOutcomeFollowsEarlierWrites` in `internal/analysis/causal`.
