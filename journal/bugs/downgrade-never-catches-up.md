# Going back to 0.1.0 never finished from epoch 3 on

Found by the independent test of the operator's tools. Two weeks after the upgrade, an emptied store of release 0.1.0 stayed at "catching up", and its peers logged nothing.

**Cause.** That release reports no epoch, and the peers took epoch 0 for a stale disk.

**Fix.** Exempting the release would let an old backup revive removed runs. Its objects decide instead (`store/downgrade.go`): the peer is used if it has none that the store
neither has nor has removed. It then copies a marker, by which it is recognized after a restart. A peer that fails the check is named in the log.

**Test.** `TestStoreOfTheFirstReleaseIsUsedUnlessItsDiskIsStale`.
