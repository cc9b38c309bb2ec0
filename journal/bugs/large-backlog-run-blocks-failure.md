# A large run of a backlog kept a small failure from being saved

- **Found by:** An independent test of the fixes. It was a regression.
- **Symptom:** After a partition, a passing run of 70 MB filled stores of 48 MiB, and the failure of 6 kB behind it stayed in the spool.
- **Cause:** A new limit on the bytes that an agent sends at a time held back every later run.
- **Fix:** The limit was reverted; see [the design](../causal-selection.md). A separate limit for runs of up to 1 MiB also passed the reproducer, but had no independent test.
- **Cost:** A backlog of 7 runs of 22 MiB takes 81 s in place of 41 s to recover full stores.
- **Test:** None in the repository, since the code is that of 0.5.0 again.
