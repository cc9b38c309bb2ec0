# A repeated message lost its order with the subscription

**Found by** a review of the documented limits.

**Symptom.** If the publisher read its reply late, the only edge was a rejected guess from the unsubscribe.

**Cause.** A delivery bounded its publish only if the content was unique.

**Fix.** It also does if only one such publish lies between the subscription and the delivery. Otherwise the subscription gets an edge to the first of them.

**Test.** `misleading_test.go` in `internal/analysis/causal`.
