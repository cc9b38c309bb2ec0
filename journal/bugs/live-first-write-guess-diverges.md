# A live replay put reads of a value before its first write

**Found by** the order check.

**Symptom.** Overlapping HTTP requests were guessed to have seen the initial value, and the replay diverged.

**Cause.** For the fields of a document, the order that needs no initial value was never preferred, because another field may contradict it.

**Fix.** That order is tried last, and kept unless it gives more accesses of any field another value.

**Cost.** None measured.

**Test.** `TestReadOfTheFirstWriteIsReproduced` in `internal/replay/live`.
