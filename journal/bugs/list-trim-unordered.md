# An acknowledged LREM, LTRIM or LSET had no edges

**Found by** an independent test of the connectors.

**Symptom.** After `RPUSH`, `LREM` and `LRANGE` by three scripts in turn, the removal had no edge.

**Cause.** The rule for revisions treated every uncertain mutation as an unanswered one, and left it out.

**Fix.** Such a list is ordered by the search. The rule for revisions leaves out only mutations that have no reply.

**Test.** `TestRemovalFromListIsOrdered` in `internal/analysis/causal`.
