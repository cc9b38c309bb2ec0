# All requests of a large asyncio or Go TLS write were dated by its first send

**Found by** a developer who repeated `large-tls-write-reverses-likely` with asyncio.

**Symptom.** One write held a Redis pipeline that exceeded the socket buffer. Another script set the key of its last command meanwhile. `history` and the edge between the two writes had them in the reverse order.

**Cause.** These clients report plaintext before its ciphertext, and the decoder gave all of it the next send.

**Fix.** Each send gets as much plaintext as fits the records that it completes. After a gap, or if the records may precede the plaintext, the next send still gets all of it.

**Cost.** The decoder reads the header of each sent record. The size of a record that is not full is an upper bound, so a request can be dated early, but not late.

**Test.** `TestEarlyPlaintextHasTheSendsThatCompletedItsRecords` in `internal/analysis/traffic`.
