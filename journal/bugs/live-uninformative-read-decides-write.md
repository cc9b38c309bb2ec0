# Open: `live-uninformative-read-decides-write`

**Found by** tests and reviews of live replay.

**Symptom.** Where the [search for outcomes](../../docs/live-replay.md#requests-with-an-unknown-outcome) does not apply, a live replay can say `reproduced` with a false state if a read fits both outcomes of an unanswered write, such as `FLUSHDB`.

**Cause.** The general rules probe the scratch service only without the write, since they cannot undo it. From reading the code, an unanswered blocking `XREADGROUP` is not examined at all.

**Fix.** The search now covers flushes, blocking pops and `MOVE`. Nothing was attempted for the other runs.

**Test.** `TestUninformativeReadDecidesNoWriteWithoutASearch` is expected to fail.
