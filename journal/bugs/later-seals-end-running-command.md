# A command failed when the stores deleted the index that it was reading

**Found by** independent test under faults.

**How it showed.** `edges` and `why` failed with "chunk 18 of a published file is lost" after the run had got eight newer recordings.

**Cause.** A published index is fetched on demand, and an open index had no fallback.

**Fix.** It now builds a replacement and goes on. The first attempt looked for equal blocks, and failed because two builds differed in three ways. The slots of the order log are now numbered in the order of the windows, the padding of packed blocks is cleared, and label numbers are translated. This also covers a window that a follower removes, and a damaged block of a large cached index.

**Cost.** One more pass over the slots of the order log in each build.

**Test.** `TestPublishedIndexThatIsDeletedWhileOpenIsBuiltAgain` in `internal/analysis/causal`.
