# `why` dropped a lost update once a count passed the lost value

- **Found by:** An independent test of the fixes. It was a regression.
- **Symptom:** In a JSON document, 11 was lost to 9, and three later jobs counted to 12. `why` blamed those.
- **Cause:** The later 11 looked like the lost change made again. Only a value that was one integer was exempt.
- **Fix:** A number that replaces another is never taken for a repair.
- **Cost:** A true repair of such a number is recognized only if it is a blind write.
- **Test:** `TestCountThatPassesTheLostValueRepairsNothing`.
