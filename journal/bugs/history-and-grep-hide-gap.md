# `history`, `grep` and `diff` said nothing of a gap

**Found by** an independent test of the operator's tools.

**Symptom.** `history` showed an overwritten value as the last one, and `grep` said "no match", although the later write was in a gap.

**Cause.** They never read the gaps of a process.

**Fix.** They and `races` name the first gap that hides accesses, on standard error.

**Cost.** None was measured.

**Test.** `TestSearchesWarnOfAGap`.
