# Lengths proved the wrong order of two pushes

**Found by** an independent test of the connectors.

**Symptom.** Two `RPUSH` requests overlapped, and an `LTRIM` or an unrecorded consumer shortened the list between them. The later push got a `proven` edge to the earlier one.

**Cause.** Lengths were taken as revisions unless a recorded pop or delete was certain.

**Fix.** Any mutation that may shorten the key, answered or not, withdraws that rule. Overlapping pushes are `proven` only if their lengths are consecutive and the times of one host exclude a removal between them.

**Failed attempts.** The first version compared times across hosts, and `TestProvenEdgesDoNotDependOnClocks` rejected it.

**Cost.** Pushes that all overlap are now guesses, unless the list was seen empty.

**Test.** `TestPushLengthsProveNothingIfTheListMayHaveShrunk` in `internal/analysis/causal`.
