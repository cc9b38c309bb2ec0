# A stale listing had no edge to the write that it missed

**Found by** a review of the documented limits.

**Symptom.** `edges` showed no `stale_read` for a cached listing.

**Cause.** Only an overwritten value of the same key showed a stale read.

**Fix.** A response with an `Age` has that edge to a write below its path within that time. Without the header, an unchanged listing equals one that the write does not affect, and gets none.

**Cost.** None measured.

**Test.** `TestCachedListingNamesTheWriteThatItLacks` in `internal/analysis/causal`.
