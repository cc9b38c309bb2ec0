# Open: `live-overlapping-count-diverges`

**Found by** tests and reviews of live replay.

**Symptom.** A live replay can diverge at an `LLEN` or `SCARD` that overlaps writes of its key: 16 of 113 generated runs with three clients did.

**Cause.** The order of overlapping requests does not use the value of a count.

**Fix.** Not attempted.

**Test.** `TestCountOrdersTheWritesThatItOverlaps` is expected to fail.
