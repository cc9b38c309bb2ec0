# `live-etcd-create-revision-diverges`

**Found by** an independent test of the clients and connectors.

**Symptom.** A live replay diverges at an etcd comparison with the `create_revision` of a key that was created and updated before the run.

**Cause.** `AddReply` of the etcd adapter pairs only `mod_revision` and the header's revision, although both replies show `create_revision`.

**Fix.** It pairs both revisions of every key in a reply, also of previous values and inside transactions.

**Test.** `TestEtcdTokenAndCreateRevisionAreTranslated`.
