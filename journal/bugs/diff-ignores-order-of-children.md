# `diff` ignored the order of two children

An independent test of the on-call commands found it. They wrote one key in opposite orders in the two runs.

**Cause.** A request was labelled with its script alone.

**Fix.** The label also counts the earlier writes by concurrent children or threads that started later. Process names would differ whenever one run has an extra retry.

**Tests.** `TestDiffComparesEachDeviceAndEachChild`.
