# The fault tests of the workers ran beside the compiler

**Symptom.** `TestFaultGivesSameResultAndNamesItsCause/worker_cut_from_all_stores` exceeded its bound of two minutes. The replay advanced steadily, reached 99% after 100 s, and was then still inside the timeout of the stores.

**Cause.** The test runner starts the longest tests first. Once it knew this test's duration, it started it beside the compilation, the linter and `test/faults`.
The test runs 17 strictly gated replays at once, with a hand-off between workers at each gate, and each hand-off waited for a processor. All of them take 25 s on two free cores.
The same schedule had exposed [an earlier failure](slow-replay-outlasts-acceptance-of-last-store.md).

**Fix.** The two tests with that bound are in the timing tier, which runs alone. Their faults, loads, bounds and assertions are unchanged.

**Open.** On two free cores that case ends about 43 s after the cases without a timeout, and the manual says that its scripts move in about 30 s. The rest may be the repeated replay, or a ranged read that is tried again as a whole one.
