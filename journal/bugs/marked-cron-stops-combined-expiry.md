# A mark stopped the expiry of names that had been combined

**Found by** independent test of the retention fixes.

**How it showed.** After `mark --failed` of a reused name, no start of the other runs of an old combination expired, although `ls` said so.

**Cause.** A combination without its manifest keeps starts up to the time of the failure, and a mark had no time.

**Fix.** The index notes the end of the last start that the marks cover.

**Cost.** One more scan of such a run after each mark.

**Test.** `TestCombinationWithoutItsManifestKeepsTheStartsUpToTheMark`.
