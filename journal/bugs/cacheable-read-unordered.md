# A cacheable response had no `unseen_conflict` edges

**Found by** an independent test of the connectors, as a lead.

**Symptom.** A `GET` with `Cache-Control: max-age` was not ordered against the writes of other URLs.

**Cause.** Every read that may be stale was left out.

**Fix.** It is left out only if the component has served a stale read or may have a replica.

**Test.** `misleading_test.go` in `internal/analysis/causal`.
