# A `connect` with the size of `sockaddr_storage` had no peer

- **Found by:** Independent test of the core.
- **Symptom:** `ls --peer` omitted the run without a warning, and the other side of its race expired.
- **Cause:** Segment headers dropped an address of more than 112 bytes. Linux accepts 128.
- **Fix:** They keep its first 112 bytes. Headers that an earlier agent saved still lack the peer.
- **Test:** `TestConnectWithTheSizeOfSockaddrStorageHasAPeer`.
