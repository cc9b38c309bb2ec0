# Checks of a file missed its creation

- **Found by:** a review of the documented limits.
- **How it showed:** a poll of `/var/run/flag` replayed before the creation of `/run/flag`. So did any check but the last 16 between two accesses.
- **Cause:** a check records no resolved path, and the list of checks was bounded.
- **Fix:** a `stat` of a regular file reads its inode. A check whose result changes, with no recorded change under its own path, is guessed to follow the last change of that file name. Checks before the last 16 follow the last change of their name.
- **Limits and cost:** a first `access` through a link, which has neither an inode nor an earlier result, stays unordered.
- **Test:** `file_aliases_test.go` in `analysis/causal`.
