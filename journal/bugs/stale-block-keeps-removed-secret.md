# A run named the cached block of an earlier version of a file

- **Found by:** independent test of the stores.
- **Symptom:** a password that only a removed run had read stayed on the stores, and was in another run's export.
- **Cause:** cached blocks were found by inode, and only the bytes that were read were compared.
- **Fix:** a cached block serves only the script whose reads it consists of.
- **Test:** `TestUnreadBytesOfLargeFileAreNotSaved`, `TestPayloadMatchesOnlyBlocksOfItsOwnSources`.
- **Failed attempt:** an anchor still named one block, so of 20 concurrent pipelines of one file only one matched its payloads. An anchor is now an offset in the file, which each script looks up in its own blocks (`TestConcurrentReadersOfOneFileEachMatchTheirPayloads`).
