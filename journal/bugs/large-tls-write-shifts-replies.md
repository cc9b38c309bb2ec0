# A large TLS write shifted the replies of its connection

**Found by** an independent test with real programs.

**Symptom.** After an upload of 7 MiB, `history` omitted requests or gave each the previous reply. A first write of over 1 MiB was also listed as ciphertext. `dump` omitted the write, and its secrets were not masked elsewhere.

**Cause.** The agent stores such a payload as a blob, which the decoder did not read. The sends of one write counted against the limit of a handshake.

**Fix.** The blob is read, and consecutive large sends count once.

**Test.** `TestLargeTLSWriteIsDecoded` in `internal/analysis/causal`, and `TestLargeTLSWriteIsShownAndSearchedForSecrets` in `internal/debug/inspect`.
