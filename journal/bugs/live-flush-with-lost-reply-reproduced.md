# An empty listing decided an unanswered flush

- **Found by:** an independent test of [an earlier fix](live-flush-decided-by-missing-key.md).
- **Symptom:** without the search for outcomes, a `FLUSHDB` with a lost reply and then an empty `KEYS missing*` gave `reproduced` with a false state.
- **Cause:** every read of several keys counted as deciding.
- **Fix:** `KEYS` and `SCAN` decide by the keys that they find. `KEYS *` always decides, and `KEYS prefix*` does if a key with that prefix was known to exist. So does any listing for which the scratch server needs the flush.
  A reply of 0 also no longer counts as a missing key if it shows that the key exists, as that of `SADD` does.
- **Cost:** without the search, a flush is `undecided` if only an empty `SCAN` shows it and a write follows.
- **Test:** `TestOnlyAReadThatTellsTheOutcomesApartDecidesAFlush`.
