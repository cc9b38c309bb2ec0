# `excluded-pipe-loses-its-mark`

- **Found by:** an independent test of the fixes of the client.
- **Symptom:** `cat rotate_keys.sh | (...; sh)` records the script if commands such as `$(wc -l rotate_keys.py)` run before `sh`.
- **Cause:** the ring lists four marked pipes, and each new one replaces an earlier one. Its header has no room for more, and any table would fill.
- **Failed attempt:** commit cb880048 marked an anonymous pipe with its write hint (`F_SET_RW_HINT`), and kept the starts of the scripts in a Bloom filter. It was undone, because it [got scripts killed](pipe-hint-kills-filtered-script.md) and [left ordinary filters unrecorded](filter-of-ordinary-data-is-unrecorded.md). It did not cover named pipes either.
- **Test:** `TestKnownIssues/excluded-pipe-loses-its-mark` is expected to fail.

**Closed** by [one safe direction](../safe-masking.md): the ring lists every marked pipe. The reproducer is now a test of a fixed issue.
