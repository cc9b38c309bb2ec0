# A connect with a timeout lost its edge from a listen on another host

- **Found by:** The generated test of two hosts, on a loaded machine. Replay printed two lines in reverse.
- **Cause:** A non-blocking connect returns before the handshake, so only the clocks could order it. Their error exceeded the 5 ms between the two calls.
- **Fix:** The edge leads to the poll that reports the socket writable, and needs no clock. An `ECONNRESET` or `EPIPE` now also follows a close on another host, as an inferred edge.
- **Test:** `TestPollOfAPendingConnectFollowsTheListen`, `TestResetFollowsTheCloseOnAnotherHost`.
