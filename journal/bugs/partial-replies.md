# A reply from two of three stores was cached as a fact

**Found by** an audit of the flaky test `TestTwoStoresExpireRunsWithoutTheThird/slow_clock`.

**How it showed.** With one slow clock and one late reply, due runs stayed for up to another retention period.

**Cause.** `askEveryGroup` did not say that a store was missing. The lower of two ages was kept in the index and with each scan, and one tombstone in two replies meant "not removed", after which the garbage collection did not look again.

**Fix.** `GetStreamAges` returns both bounds. The index schedules by the upper bound and asks again, and an expiry always asks anew and goes by the lower bound. `SelectRemoved` waits for the third store if the first two differ, and fails without it.

**Cost.** One more request to each store for each planned expiry.

**Test.** `TestAgesFromTwoStoresAreNotCached` and `TestRemovalThatDependsOnASilentStoreIsUnknown` in `internal/recording/retention`.
