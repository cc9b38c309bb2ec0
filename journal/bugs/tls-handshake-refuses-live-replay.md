# A certificate check prevented a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** one connection of `openssl s_client` made `--live` refuse the peer as encrypted, although every request was readable.
- **Cause:** a connection without plaintext counted as unreadable, also if the client had sent no data.
- **Fix:** a connection on which the client sent nothing after its handshake is left out. `history` still lists the handshake as undecoded traffic.
- **Test:** `TestConnectionWithOnlyAHandshakeIsNotForwarded`, which also checks that encrypted data is refused.
