# A combination stopped keeping its runs once a repetition had expired

**Found by** an independent review of the retention fixes.

**How it showed.** `ls` showed it as failed, and its passing run expired.

**Cause.** The expiry of one start removed the combination's summary, which is what links its runs.

**Fix.** The summary of a named combination stays for as long as all its runs exist.

**Cost.** The first fix then kept all starts for ever, which an independent test found. Without its manifest, a combination now keeps the starts up to its first failure. A mark of a reused name has no time, so it still keeps all until `rm`.

**Test.** `TestCombinationOutlastsTheExpiryOfARepetition` in `internal/recording/retention`.
