# A client of the loopback address expired although one of the host's address failed

- **Found by:** Independent test of the core.
- **Symptom:** One script took a lock in Redis at `127.0.0.1`, and another failed on it at the host's own address. The first expired.
- **Cause:** The two peers had different keys, and nothing used the addresses of the script's host.
- **Fix:** A summary has an alias for each loopback port and address of its hosts. The other side is derived from its peers, so it may be a summary of any release. `127.0.1.1` is the same as `127.0.0.1`.
- **Rejected:** Matching by port alone would relate a local `sshd` to every device.
- **Cost:** Summary version 6. A summary that an earlier release saved has no aliases. `why` still needs a [declared service](../../docs/inference.md#inferencetoml) to join the two addresses.
- **Test:** `TestLoopbackAndHostAddressAreOnePeer`, `TestDebianHostAddressIsTheLoopbackPeer`.
