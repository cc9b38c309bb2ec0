# A seal by 0.3.0 was ignored after quick seals by a later build

- **Found by:** an independent test of the fix for concurrent seals.
- **Cause:** that fix added up to a second to the number of every record that closely followed another, which put it ahead of the clock. Release 0.3.0 numbers a record by its clock alone.
- **Fix:** the distance is added only if an existing record is already ahead of the clock.
- **Test:** `TestRepeatedSealIsNotNamedAheadOfTheClock`.
