# A test took an unverified listing for a complete one

**Symptom.** `TestNothingIsLostCompleteOrRemovedWhileAGroupIsAbsent` failed once: after the group's return, a run had not "succeeded without a gap". Under load 7 of 22 executions failed.

**Cause.** The test was wrong. It waited for the first listing that omits no group. Directly after the return, too few stores of that group may answer the listing.
It is then unverified: it warns, seals nothing and shows a gap in each run, which is the right result.

**Fix.** The test also waits until the listing has no warning. Its assertions are unchanged, so a listing that is wrong without a warning still fails it.
