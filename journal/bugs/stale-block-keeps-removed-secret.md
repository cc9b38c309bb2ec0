# A run named the cached block of an earlier version of a file

- **Found by:** independent test of the stores.
- **Symptom:** a password that only a removed run had read stayed on the stores, and was in another run's export.
- **Cause:** cached blocks were found by inode, and only the bytes that were read were compared.
- **Fix:** a cached block serves only the script whose reads it consists of.
- **Test:** `TestUnreadBytesOfLargeFileAreNotSaved`, `TestPayloadMatchesOnlyBlocksOfItsOwnSources`.
