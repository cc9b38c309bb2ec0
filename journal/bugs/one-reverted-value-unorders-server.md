# One reverted value took the `unseen_conflict` edges from all reads of a server

**Found by** an independent test of management scripts.

**Symptom.** A count was replayed before the insert that it had counted. An SNMP `GET` preceded the `SET` of an action object.

**Cause.** One overwritten value was enough to assume a lag for every read.

**Fix.** That needs two keys, or a value that catches up. An SNMP agent needs the latter for any stale read.

**Cost.** None measured.

**Test.** `TestOneRevertedValueLeavesOtherReadsOrdered` and `TestActionObjectIsNoStaleRead` in `internal/analysis/causal`.
