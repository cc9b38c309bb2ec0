# An unrecorded write of the same value can reverse an edge

**Found by** a review of the documented limits.

**No fix is possible.** A script reads `down`. Another sends `SET state up` at 10 ms and gets its reply at 50 ms. The first reads `up` from 20 to 25 ms. Two histories give these bytes at these times:

1. The `SET` takes effect at 12 ms, before the read.
2. An unrecorded client sets `up` at 12 ms, and the `SET` takes effect at 40 ms.

The first is every ordinary run, and is where a `proven` edge says more than the times. A lower grade would apply to it too. A writer that any other value reveals already lowers the grade.

**Label.** The edge states `no_unrecorded_writer`. See [assumptions](../edge-assumptions.md).

**Test.** `TestUniqueValueAssumesNoUnrecordedWriter` in `internal/analysis/causal`.
