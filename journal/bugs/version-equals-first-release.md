# Every release reported the version of the first

**Found by** an independent test of the operator's tools.

**Symptom.** `version`, `/health` and the Debian package said 0.1.0, although the upgrade steps depend on whether a node runs release 0.1.0. The new package did not sort after the installed one.

**Cause.** `version.Release` was never increased.

**Fix.** It is 0.2.0.

**Cost.** None.

**Test.** `TestReleaseIsTheFirstOfTheChangelog`.
