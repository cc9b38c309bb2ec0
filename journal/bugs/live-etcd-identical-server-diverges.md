# A read of a compacted revision diverged on an identical etcd

**Found by** an independent check of the fix for unmodeled methods.

**Symptom.** The scratch service returned the value, where the recorded one had refused. `etcdctl defrag` failed with an invalid `Host` header.

**Cause.** Compactions are not forwarded, since nothing orders them against reads of old revisions. `etcdctl` sends a URL as the authority, which Go refuses to send.

**Fix.** A request that failed on a compacted revision changed nothing, and is not forwarded. An invalid authority is replaced.

**Test.** `TestEtcdReadOfACompactedRevisionIsNotForwarded` in `internal/replay/live`.
