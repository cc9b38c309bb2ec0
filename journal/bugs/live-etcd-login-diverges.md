# `live-etcd-login-diverges`

**Found by** an independent test of the clients and connectors.

**Symptom.** A live replay always diverges for an etcd with authentication.

**Cause.** The etcd adapter forwards the recorded `token` header, and not the token that the scratch service issued.

**Fix.** The adapter pairs the tokens of the two replies to a login, and translates the `token` or `Authorization` header, unless the recorded service refused that token. The gateway's tokens are not compared.

**Test.** `TestEtcdTokenAndCreateRevisionAreTranslated`.
