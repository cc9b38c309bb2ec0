# A watch event had no edge from the range delete that caused it

**Found by** an independent test of the connectors.

**Symptom.** The DELETE events after `etcdctl del --prefix` and `etcdctl lease revoke` had no edge.

**Cause.** Revisions were compared only among operations with the same footprint.

**Fix.** The event follows the range delete that has its revision. A revocation does not say whether it deleted anything, so the event follows the latest one by a guess if no delete has the revision.

**Test.** `TestWatchEventFollowsWideDelete` in `internal/analysis/causal`.
