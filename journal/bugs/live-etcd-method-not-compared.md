# Replies to unmodeled etcd methods were not compared

**Found by** an independent test of the connectors.

**Symptom.** `etcdctl role list` returned other roles from the scratch service, and `--live` said `reproduced`. Any two errors were equal too.

**Cause.** A reply was compared by its operations, and these have none.

**Fix.** Such a reply is compared whole, apart from its header and the revisions of an election. Errors are compared by their text.

**Failed attempts.** The first version also compared snapshots and lists of leases, which differ between identical servers, as an independent check found.

**Test.** `TestUnmodeledEtcdRepliesAndErrorsAreCompared` in `internal/replay/live`.
