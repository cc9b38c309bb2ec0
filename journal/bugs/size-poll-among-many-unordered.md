# A `stat` among many did not follow a write

- **Found by:** an independent test of replay.
- **How it showed:** a script that polled a file's size and 20 other paths replayed before the writer.
- **Cause:** only the last 16 checks between two accesses are requests. The others followed only changes of names.
- **Fix:** they also follow the last write to their inode, and the last `chmod` or similar call on their path. A binary search finds it, so [the index does not stall](many-stats-stall-index.md). A `stat` of a script's redirected output follows its last two writers.
- **Failed attempt:** following all writers gave 7.9 million edges for 200 workers that check their log before each line. An independent check found that.
- **Cost:** the scan keeps 32 more bytes for each write to a file, and up to 64 for each such check.
- **Test:** `TestFirstOfManyChecksFollowsAChangeOfItsFile` in `analysis/causal`, and `TestReplayKeepsTheOrderOfLocalChannels` in `test/e2e`.
