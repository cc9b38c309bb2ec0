# Two unrelated runs of git were related through `/etc/ssl/certs`

- **Found by:** Independent test of the changes to retention.
- **Symptom:** A passing run of `git ls-remote https://... >out` was kept with a failed one of another server. No release has this bug.
- **Cause:** The listing of `/etc/ssl/certs` [had begun to count](data-file-under-usr-expires-neighbor.md), and a relative write may be in any directory that its run has opened.
- **Fix:** Opening `/etc/ssl/certs`, `/usr/share/ca-certificates` or `/usr/share/git-core` with `O_DIRECTORY` does not count. Reads of their files do.
- **Failed attempt:** exempting all of `/usr/share` let the writer of a data directory there expire, as an independent test found.
- **Cost:** A race on the mere listing of such a directory keeps no run.
- **Test:** `TestListingOfSystemDataDoesNotConflictWithARelativeWrite`.
