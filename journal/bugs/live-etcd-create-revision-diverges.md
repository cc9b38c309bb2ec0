# Open: `live-etcd-create-revision-diverges`

**Found by** an independent test of the clients and connectors.

**Symptom.** A live replay diverges at an etcd comparison with the `create_revision` of a key that was created and updated before the run.

**Cause.** `AddReply` of the etcd adapter pairs only `mod_revision` and the header's revision, although both replies show `create_revision`.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-etcd-create-revision-diverges` in `test/reproducers` is expected to fail.
