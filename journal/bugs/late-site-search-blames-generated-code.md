# A gap blamed generated code for the `rdtsc` of an unscanned file

- **Found by:** an independent test of the clients.
- **How it showed:** after a scan had timed out, the replay named a permanent limit instead of the file, although another recording would have replayed.
- **Cause:** in a process with generated code every unpatched `rdtsc` faults, and that cause came first.
- **Fix:** an unscanned file comes first.
- **Test:** `TestUnscannedFileIsBlamedBeforeGeneratedCode`.
- **Cost:** none.
