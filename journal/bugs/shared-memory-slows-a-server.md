# A server that a script had started stayed slow

- **Found by:** an independent test of the client.
- **Symptom:** PostgreSQL, started through `su`, served unrecorded clients at 8 to 17% of its native rate until its next restart.
- **Cause:** each backend has 1 MiB of dynamic shared memory, which the shim compared twice for each access. Only read-only mappings had a budget.
- **Fix:** writable shared memory of over 64 KiB has the budget of a cache, with four times its credit. Beyond that the shim compares 16 pages that have lately changed, so a counter or a flag stays exact at any rate of accesses.
- **Failed attempt:** keeping the 16 pages that changed last. One full comparison then displaced the page of the counter, and the test diverged in 2 of 3 runs.
- **Measured:** `pgbench -c 4` for 5 s made 3,608 transactions a second, between native runs of 5,553 and 4,734. That is one run on 4 shared cores.
- **Cost:** a script that has spent the budget can miss a change of another page. Such a mapping has always been a caveat, and replay halts there if the change mattered.
- **Test:** `TestComparisonOfSharedMemoryHasABudget`.

A second test showed that a worker which answers in a `multiprocessing.RawArray` of 1 MB no longer replayed after 3,000 requests. A comparison that finds a change outside of the 16 pages after a call now pays for 64 more.
So memory that keeps changing all over has no bound, as in 0.5.0. Test: `TestSharedArrayWithManyRequestsReplays`.
