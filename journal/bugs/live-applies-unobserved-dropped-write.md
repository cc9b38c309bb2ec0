# Open: `live-applies-unobserved-dropped-write`

**Found by** a review of the documented limits.

**Symptom.** A live replay applies a dropped write and says `reproduced` if no reply shows whether it took effect. It lists the write, but the scratch service's state is false.

**Cause.** The recording is the same whether the request or its reply was dropped.

**Fix.** The outcome cannot be decided. A separate status for such a replay was not attempted.

**Test.** `TestKnownIssues/live-applies-unobserved-dropped-write` in `test/reproducers` is expected to fail.
