# All requests of a large TLS write were dated by its last send

**Found by** an independent test of the clients and connectors.

**Symptom.** One `sendall` held a Redis pipeline that exceeded the socket buffer. Another script read and overwrote the key of its first command meanwhile. `history` listed that command last, and a `likely` edge was reversed.

**Cause.** The hook reports the plaintext after `SSL_write` has returned, and the decoder gave all of it the last send.

**Fix.** Plaintext of more than one record is divided among its sends in proportion to their sizes, rounded so that no byte is dated late.

**Cost.** A request can be dated up to one record early. The indexer copies the ciphertext of a write until its plaintext follows.

**Test.** `TestRequestsOfOneTLSWriteHaveTheSendsThatCarriedThem` in `internal/analysis/traffic`.
