# A contended etcd lock diverged at another revision

**Found by** an independent test of the connectors.

**Symptom.** The waiter of `etcdctl lock` got its own key from a scratch etcd that was at another revision.

**Cause.** The four revision bounds of a range were not translated.

**Fix.** They are, also through the neighboring revision from which clients derive them.

**Test.** `TestEtcdRevisionBoundsAreTranslated` in `internal/replay/live`.
