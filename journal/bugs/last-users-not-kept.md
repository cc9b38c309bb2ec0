# The writer behind a trigger expired before its failure was read

**Symptom.** `why` found a write through a trigger, a view or another URL among the last users of the peer, but no longer after the retention period, and never in an export.

**Cause.** Only `why` asked for those users, after it had chosen a peer by comparing with passing starts. The stores and `export` make no such comparison.

**Fix.** A summary marks the peers whose keys can depend on each other. The stores and `export` select the last users of all of them, and `why` those of one, by one rule.
They do not compete with the other 64 members, so each selection of `why` is a subset of the kept one. Keeping only writers would reach further back, but a read can use up a quota.
A failure on one busy SQL server now keeps up to 64 more starts, about 1.2 MB on each store. Redis and etcd add none.
