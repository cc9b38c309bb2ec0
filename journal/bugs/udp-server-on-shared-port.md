# Open: `udp-server-on-shared-port`

**Found by** an independent test of the fixes of the order.

**Symptom.** If a recorded UDP server first sends to a port, `history` swaps the requests and replies of a client that uses the same port number. This is a regression.

**Cause.** Since `787384b4`, a socket is taken for a discovery client if a datagram comes from the port to which it has sent.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/udp-server-on-shared-port` in `test/reproducers` is expected to fail.
