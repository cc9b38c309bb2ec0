# Open: an edited store to a mapped file is reported as reproduced

- **Found by:** a lead of an independent test of replay.
- **Cause:** the store is no call, so nothing compares it.
- **Failed attempt:** the edited and the unedited script hashed their writable file mappings at `munmap` and at exit. But replay writes each recorded change of a mapping into it, and cannot tell the script's own stores from another process's. That restored the recorded byte before the hash.
- **Test:** `TestEditOfAStoreToAMappedFileDiverges` in `replay` is expected to fail.
