# `live-etcd-shared-create-revision-diverges`

**Found by** an independent test of live replay. It was a regression.

**Symptom.** A comparison of a revision failed on a scratch etcd that had been loaded by single puts, where one recorded transaction had created the keys.

**Cause.** The `create_revision` of one key replaced the translation of the equal `mod_revision` of another.

**Fix.** A comparison is translated by key and revision first. Elsewhere a `mod_revision` has priority.

**Test.** `TestEtcdTokenAndCreateRevisionAreTranslated`.
