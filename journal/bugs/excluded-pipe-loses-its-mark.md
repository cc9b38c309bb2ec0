# An excluded script that waited in a pipe was recorded

- **Found by:** an independent test of the fixes of the client.
- **Symptom:** `cat rotate_keys.sh | (...; sh)` recorded the script if commands such as `$(wc -l rotate_keys.py)` ran before `sh`.
- **Cause:** the ring lists four marked pipes, and each new one replaced an earlier one. Its header has no room for more, and any table would fill.
- **Fix:** an anonymous pipe carries the mark itself, as its write hint (`F_SET_RW_HINT`), which has no effect on a pipe. It replaces no entry of a pipe without a hint. A Bloom filter keeps the starts of the scripts for filters.
- **Cost:** once a pipe is marked, each read of another pipe has an `fcntl`. After the entry of its input was replaced, a filter can be taken for one of the script: about 0.1% with one distinct start of excluded scripts, and 2% with three.
- **Open:** `named-pipe-loses-exclusion`. The hint of a named pipe would outlast the run, so those still replace each other. So do pipes that the writer cannot tell from them without `/proc`, or does not own.
- **Test:** `TestReaderOfAPipeIsExcludedOnlyForTheScript`. `TestKnownIssues/named-pipe-loses-exclusion` is expected to fail.
