# Output was reversed when two scripts had concurrent writers

- **Found by:** An independent test of a fleet, as 2 of 417,460 lines.
- **Cause:** When a write overtook another of its script, the merger compared it only with the first pending write of each other script. An older write behind that one was missed.
- **Fix:** It compares with the oldest arrival of each script, and allows for the clock error between hosts.
- **Test:** `TestOvertakenOutputOfTwoScriptsKeepsItsOrder`.
