# `history` swapped the requests and replies of a UDP server on a shared port

- **Found by:** An independent test of the fixes of the order.
- **Symptom:** A recorded server announced itself to port 7000 of one host. Its replies to a client on port 7000 of another host were listed as requests.
- **Cause:** Since `787384b4`, a socket was taken for a discovery client if a datagram came from the port to which it had sent.
- **Fix:** A first send to the socket's own port is a discovery only if it can reach several hosts: by multicast, or with `SO_BROADCAST`.
- **Test:** `TestRepliesOfAnAnnouncedServerAreNoRequests`, and `TestDiscoveryFromASharedPortHasRequests` for the opposite case.
- **Cost:** None. A server that broadcasts to its own port makes the same calls as a discovery client, so its replies to that port are still listed as requests.
