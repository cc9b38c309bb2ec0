# Open: `--live` forwards an unanswered write after the read that has counted it

- **Found by:** an independent test of replay.
- **How it shows:** after an `SADD` that lost its reply, `SCARD` diverges on an identical server if an `SMEMBERS` follows.
- **Cause:** inference guesses that such a write took effect just before the first read of its value, and that guess outranks the order in which the script sent them.
- **Tried and undone:** commit `038f3747` deferred the write until a probe showed that a read needed it, and let the guess give way. An independent test of that fix found that a write which really was late
  then overtook an earlier read that shows its absence: 20 of 184 random cases diverged that had not before. Another attempt must keep that read before the write.
- **Test:** `TestKnownIssues/live-forwards-write-after-its-count` in `test/reproducers` is expected to fail.
