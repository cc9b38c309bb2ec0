# The children of a single script did not keep the order of their times

**Found by** an independent test of the core.

**Symptom.** One child asked a server to create a file for which its sibling waited. If that script was replayed alone, `--trace` listed the effect before its cause, and `--run-ahead --until` printed the second line without the first.

**Cause.** `OrdersAccesses` required several scripts, although the order applies to processes.

**Fix.** It counts processes.

**Cost.** With `--trace` or `--until`, the processes of a single script take turns, as those of several scripts do.

**Test.** `TestReplayKeepsOrderOfTheChildrenOfOneScript` in `test/workers`.
