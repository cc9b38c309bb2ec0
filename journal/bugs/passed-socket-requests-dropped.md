# Requests on a socket from `SCM_RIGHTS` were dropped

- **Found by:** Independent test of the connectors.
- **Symptom:** `ssh` with `ProxyUseFdpass` had no request and no edge.
- **Cause:** The receiver records no address for such a socket.
- **Fix:** The sends and receives of descriptors on each carrier are paired by time, and the receiver takes the address from the sender.
- **Test:** `TestRequestOnAPassedSocketIsDecoded`.
- **Cost:** The processes of a host are read once more if one uses a received socket. A run that passes a connection to a server is not indexed in periods.
