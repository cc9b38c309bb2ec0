# A value that a later period wrote again still proved an edge

**Found by** a review of the documented limits.

**Symptom.** In a simulated run with four values, 198 edges were `proven` in 13 periods and 56 in the undivided index. None was reversed, but 146 claimed that only one write had produced a value that several had.

**Cause.** A period is graded and stored before later writes are known.

**Fix.** The edge stores a 28-bit tag of its key and value. Each later mutation is tested against a Bloom filter of the proofs, and the metadata lists the tags and keys whose edges are read as `likely`. The same applies to proofs by the length of a list that later shrinks. Falling back to the undivided index was rejected, since nearly every long run repeats a value.

**Cost.** Three more bytes for each such edge of a long run, and a filter of 32 MiB in its builder. With 12 million generated events, the peak memory rose from 758 MB to 825 MB, and the CPU time by 6% (means of two runs).

**Test.** `TestLaterPeriodWithdrawsProof` and `TestPeriodsAreAsAccurateAsTheWholeRun`, which no longer tolerates any extra proof, in `internal/analysis/causal`.
