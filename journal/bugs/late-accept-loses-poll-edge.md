# In a long run, a poll lost its edge if the accept came much later

- **Found by:** A review of the documented limits.
- **Cause:** Only the accept or the datagram shows who woke a poll, and the poll's period had been written by then.
- **Fix:** Such a run gets the undivided index, at that index's cost in time and memory.
- **Test:** `TestPollKeepsItsEdgeIfTheAcceptIsInALaterPeriod`.
