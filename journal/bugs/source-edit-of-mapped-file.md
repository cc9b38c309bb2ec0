# An edited store to a mapped file was reported as reproduced

- **Found by:** a lead of an independent test of replay.
- **Symptom:** `--source` gave status 0 although the edit stored other bytes in a mapped file or in shared memory.
- **Cause:** the store is no call, so nothing compared it. Replay also wrote each recorded change of a mapping into it, which undid the edit.
- **Failed attempt:** the edited and the unedited script hashed their writable file mappings at `munmap` and at exit. The recorded byte had been restored before the hash.
- **Fix:** the replay of the unedited script tells the two kinds of change apart: a recorded byte that it already holds is the script's own store. The edited script gets only the other bytes.
  Both keep a linear digest of their shared mappings, from which the bytes that replay writes are subtracted, and the digests are compared at each required access and at the end of the program.
- **Regression:** an independent check mapped one file twice and removed a print between two stores. Replay then wrote the first store over the second. A byte that the edited script has already changed in such a mapping now stays (`TestRemovedOutputBetweenStoresToOneFile`).
- **Limits:** a mapping of over 1 MiB, or of a process with threads, is compared only at the end, so a store that the script undoes again is missed there.
- **Cost:** with `--source`, each access of a process with a writable shared mapping reads up to 1 MiB for each mapping. An added anonymous shared mapping is now a divergence.
- **Test:** `TestEditOfAStoreToAMappedFileDiverges` in `internal/replay`.
