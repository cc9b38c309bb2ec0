# A combination stopped keeping its runs once a repetition had expired

**Found by** an independent review of the retention fixes.

**How it showed.** `ls` showed it as failed, and its passing run expired.

**Cause.** The expiry of one start removed the combination's summary, which is what links its runs.

**Fix.** The summary of a named combination stays for as long as all its runs exist.

**Cost.** If it then fails, it keeps all starts of its runs until `rm`.

**Test.** `TestCombinationOutlastsTheExpiryOfARepetition` in `internal/recording/retention`.
