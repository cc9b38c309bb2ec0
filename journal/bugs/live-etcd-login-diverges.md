# Open: `live-etcd-login-diverges`

**Found by** an independent test of the clients and connectors.

**Symptom.** A live replay always diverges for an etcd with authentication.

**Cause.** The etcd adapter forwards the recorded `token` header, and not the token that the scratch service issued.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-etcd-login-diverges` in `test/reproducers` is expected to fail.
