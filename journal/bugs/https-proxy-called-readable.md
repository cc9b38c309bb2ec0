# TLS was recognized only at the start of a socket

- **Found by:** Independent test of the connectors.
- **Symptom:** Requests through an `https://` proxy stayed ciphertext although `peers` called them readable. After STARTTLS, `history` lacked plaintext that `grep` found.
- **Cause:** Handshakes were sought only in the first bytes of a socket.
- **Fix:** Plaintext that starts with a proxy handshake is a connection of its own, and a ClientHello starts TLS in any send.
- **Test:** `TestTunnelThroughAnEncryptedProxyIsDecoded`, `TestPlaintextAfterSTARTTLSIsDecoded`.
- **Cost:** None.
