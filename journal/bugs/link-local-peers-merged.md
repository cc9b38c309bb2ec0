# One link-local address on two links was one peer

- **Found by:** Independent test of the connectors.
- **Symptom:** `races` reported a lost update between two servers.
- **Cause:** The scope ID of the address was dropped.
- **Fix:** It is part of the name of the peer. Connections between recorded hosts are still matched without it.
- **Test:** `TestLinkLocalAddressIsOnePeerOnEachLink`.
- **Cost:** Hosts that reach one link under different indexes have two peers, unless values or `inference.toml` join them.
