# A read of a missing key decided an unanswered flush

- **Found by:** tests and reviews of live replay.
- **Symptom:** after an unanswered `FLUSHDB`, a `GET` of a key that never existed gave `reproduced` with a false state, if the flush was inside `MULTI` or the search for outcomes did not apply.
- **Cause:** the search took a transaction with a flush for irreversible. The general rules took every later read for evidence.
- **Fix:** the search covers such a transaction, since it restores all keys. The general rules ignore a read of keys that were written after the flush, or that are missing and were not known to exist, unless the scratch server needs the flush to answer it.
- **Cost:** without the search, a flush is also `undecided` if a write follows the only read that shows it, and only the scratch server's initial content has that key.
- **Tests:** `TestOnlyAReadThatTellsTheOutcomesApartDecidesAFlush` and `TestLaterRepliesDecideAnUnansweredRedisWrite`.
