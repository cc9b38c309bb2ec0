# UDP requests to a discovered address were dropped

- **Found by:** Independent test of the connectors.
- **Symptom:** `history` and `edges` lacked them.
- **Cause:** An address whose first datagram was a receive counted as a client for good.
- **Fix:** On a socket that began with a send, a later send to such an address starts a connection.
- **Test:** `TestRequestToADiscoveredAddressIsDecoded`.
- **Cost:** The address must have the port of that first send, since a server that announces itself otherwise looks the same (`TestRepliesOfAnAnnouncedServerAreNoRequests`).
