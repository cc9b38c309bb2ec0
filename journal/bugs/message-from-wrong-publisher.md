# A delivery was linked to a publish that preceded the subscription

**Found by** an independent test of the connectors.

**Symptom.** `reload` was published, a script subscribed, and `reload` was published again. The delivery had an edge from the first publish and no path from the second.

**Cause.** The n-th delivery of a content was paired with its n-th publish in the whole recording.

**Fix.** Publishes that ended before the subscription are skipped. If a later publish may still be the cause, the delivery also gets a `timing` edge from the last one that was sent before it.

**Test.** `TestDeliveryFollowsThePublishAfterItsSubscription` in `internal/analysis/causal`.
