# Open: a seal by release 0.3.0 is ignored after repeated seals

**Found by** an independent test of the fixes of the stores.

**Symptom.** After 20 quick seals of one name, a seal by a client of 0.3.0 exits with 0, and the name keeps its earlier runs. This is a regression.

**Cause.** Since `e4625fb2`, quick seals push the number of the name's record ahead of the clock. The earlier release numbers its record by the clock, and the greatest number wins.

**Fix.** Not attempted.

**Test.** None in the repository, since it needs the earlier release.
