# The test of idle maintainers assumed that every store answers within a second

- **Found by:** CI, on an overloaded machine.
- **Symptom:** `TestIdleMaintainersListNothingAlsoAfterARestart` counted 24 listed objects instead of none.
- **Cause:** After a store's restart, a pass needs the change feeds of both other stores. If one takes over a second, it lists all runs, which is safe.
  81 runs on busy cores did not repeat the failure. Delaying one feed by two seconds gave the same count of 24.
- **Fix:** The test lets its maintainers wait for all feeds. Its assertion is unchanged, and so are the product's timeouts.
- **Test:** That test, which then also passed with the delay.
- **Cost:** None.
