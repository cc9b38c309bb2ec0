# Open: `grown-mapping-lacks-pages`

- **Found by:** an independent test of the core.
- **Symptom:** after `mremap` has grown a mapping of a new file beyond 1 MiB, the replay can halt at a gap, although `ps` shows none.
- **Cause:** the shim compares only the first 1 MiB of a mapping that began small, and records nothing of the other added pages.
- **Failed attempt:** commit 8d989589 recorded up to 16 MiB of added pages, for which replay mapped anonymous memory. That split the mapping, so a second `mremap` failed in the replay, as after two calls of Python's `mmap.resize`. It was undone. A fix must keep one mapping.
- **Test:** `TestKnownIssues/grown-mapping-lacks-pages` is expected to fail.
