# A guess contradicted a changed count

**Found by** a review of the documented limits.

**Symptom.** A `count(*)` that had seen an overlapping write was guessed to precede it.

**Cause.** A read with a predicate has no value that a write could explain.

**Fix.** If the same query had another result before, and only one write can lie between the two, the estimated times are moved into that order. A first version ignored cascades and the session's own writes, and added wrong guesses in 8 of 50 recordings of the order check. The final one changes no score there.

**Cost.** None measured.

**Test.** `TestCountOrdersAnOverlappingWrite` in `internal/analysis/causal`.
