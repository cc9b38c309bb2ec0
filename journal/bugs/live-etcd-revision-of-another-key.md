# Open: `live-etcd-revision-of-another-key`

**Found by** tests and reviews of live replay.

**Symptom.** A live replay can diverge at an etcd comparison such as `MOD GREATER` with another key's revision, if one transaction had created both keys and the scratch service was loaded by single puts.

**Cause.** One recorded revision stands for several of the scratch service, and no reply shows that of the compared key.

**Fix.** Not attempted.

**Test.** `TestEtcdComparisonWithTheRevisionOfAnotherKey` is expected to fail.
