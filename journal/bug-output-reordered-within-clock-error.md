# On two hosts, lines of concurrent writers were printed against their edges

- **Found by:** An independent test of the edges, with 16 processes that print and pass tokens.
- **Cause:** The merger combines each script's order of time with the order of arrival. Where those conflict it used the clocks, whose error exceeded a hop.
- **Fix:** Partial. An overtaken write now counts only if its own time is within the clock error. In three runs of its reproducer, 41 to 72 lines were misplaced before, and 0 to 16 now. The rest needs the edges themselves, which the merger does not have.
- **Test:** `TestDistantOvertakenWriteKeepsTheOrderOfArrival`. `TestOvertakenWriteWithinTheClockError` is expected to fail.
