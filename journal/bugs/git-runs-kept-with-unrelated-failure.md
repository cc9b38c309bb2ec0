# Two unrelated runs of git were related through `/etc/ssl/certs`

- **Found by:** Independent test of the changes to retention.
- **Symptom:** A passing run of `git ls-remote https://... >out` was kept with a failed one of another server. No release has this bug.
- **Cause:** The listing of `/etc/ssl/certs` [had begun to count](data-file-under-usr-expires-neighbor.md), and a relative write may be in any directory that its run has opened.
- **Fix:** Opening `/etc/ssl/certs` or a directory under `/usr/share` with `O_DIRECTORY` does not count, as in earlier releases. Reads of their files do.
- **Cost:** A race on the mere listing of such a directory keeps no run.
- **Test:** `TestListingOfSystemDataDoesNotConflictWithARelativeWrite`.
