# The fault tests of the workers ran beside the compiler

**Symptom.** `TestFaultGivesSameResultAndNamesItsCause/worker_cut_from_all_stores` exceeded its bound of two minutes. The replay advanced steadily, reached 99% after 100 s, and was then still inside the timeout of the stores.

**Causes.** There were two.

- The test bounded a whole replay. It runs 17 strictly gated replays at once, with a hand-off between workers at each gate, and beside the compiler each hand-off waited for a processor.
- The product waited 42 s for silent stores, where the manual says about 30. Four callers asked for one code file in turn, and each waited 10.4 s.

**What failed.** Moving the tests to the timing tier removed their load, so it was less strict. A ranged read was also tried again as a whole one, but ending that alone changed nothing in this case.

**Fix.** Once no store has answered for 20 s, the next reads of that recording fail at once, for 2 s.
The tests run twice. Under load, no minute may pass without a hand-off, and scripts move exactly once or not at all. Alone, the bound of two minutes stays, and no 40 s may pass without a hand-off, which fails without the fix.
