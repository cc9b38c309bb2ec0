# Open: a process of 2³⁰ accesses cannot be indexed as a whole

**Found by** a review of the documented limits.

**Symptom.** Every command that needs the index fails for such a run, if they lie in one [period](../../docs/internals/periods.md#periods), as after a gap of that size. The recording itself is intact.

**Cause.** The sweep keeps two flags in each 32-bit counter.

**Changed.** The error now names the limit. It had reported numbers that do not ascend.

**Not attempted.** Wider counters would change the sweep and its records, and no test of that size fits a test run.

**Test.** `TestUndividedIndexOfABillionAccesses` in `internal/analysis/causal` is expected to fail.
