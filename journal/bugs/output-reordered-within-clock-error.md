# On two hosts, lines of concurrent writers were printed against their edges

- **Found by:** An independent test of the edges, with 16 processes that print and pass tokens.
- **Cause:** The merger combines each script's order of time with the order of arrival. Where those conflict it used the clocks, whose error exceeded a hop.
- **First attempt:** Counting an overtaken write only within the clock error left 0 to 16 misplaced lines, of 41 to 72.
- **Fix:** Where the clocks allow both orders, the merger asks the causal index. Those queries may take 10 s and half of the replay's time; beyond that the clocks decide.
- **Test:** `TestDistantOvertakenWriteKeepsTheOrderOfArrival` and `TestOvertakenWriteWithinTheClockError` in `replay`.
