# `races` called writes of different bytes of a file a lost update

**Found by** an independent test of the clients and connectors.

**Symptom.** "lost write" and "overwrites it", although both were stored.

**Cause.** The footprint of a write is the whole file.

**Fix.** Two writes whose offsets are known and disjoint close no cycle. They are still listed as a conflict.

**Cost.** Offsets are known only for `pwrite` and a write that directly follows a seek.

**Test.** `TestWriteOfOtherBytesLosesNoWrite`.
