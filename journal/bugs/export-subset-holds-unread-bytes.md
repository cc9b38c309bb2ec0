# A recording held bytes of a large file that its script never read

- **Found by:** independent test of the stores.
- **Symptom:** `export -p` had a password that another script had appended to a log, and said that no secret was recognized.
- **Cause:** the agent read whole blocks of 1 MiB from the file.
- **Fix:** blocks are made of the bytes of the reads. The agent examines a process's later reads for up to 50 ms, and uses blocks of 64 KiB, or single reads, for what fills no large block.
- **Test:** `TestUnreadBytesOfLargeFileAreNotSaved`.
- **Rejected:** waiting until a block is complete, which would delay the events of a slow transfer by seconds.
- **Cost:** events after a sequential read are saved up to about 90 ms later. A file that some scripts read faster than 20 MB/s and others slower is stored once for each block size, and below 1.3 MB/s once for each buffer size.
- **Failed attempt:** leaving reads under 8 KiB in their events, which stored a slow transfer once for each run. The limit is 2 KiB, below which sends are not shared either (`TestSlowReadersShareTheirReads`).
