# Open: `grown-mapping-lacks-pages`

- **Found by:** an independent test of the core.
- **Symptom:** after `mremap` had grown a mapping of a new file beyond 1 MiB, the replay could halt at a gap, although `ps` showed none.
- **Cause:** the shim compares only the first 1 MiB of a mapping that began small, and records nothing of the other added pages.
- **Failed attempt:** commit 8d989589 recorded up to 16 MiB of added pages, for which replay mapped anonymous memory. That split the mapping, so a second `mremap` failed in the replay, as after two calls of Python's `mmap.resize`. It was undone.
- **Second failed attempt:** commit cb880048 read up to 16 MiB of added pages and recorded them as ordinary changes. That [filled a tmpfs](grown-mapping-fills-tmpfs.md), and was undone. A fix must keep one mapping and touch no hole.
- **Fixed part:** the growth is a gap that `ps` shows and replay passes. It also shows where the replay is right.
- **Test:** `TestKnownIssues/grown-mapping-lacks-pages` is expected to fail. The gap has `TestGrownMappingOfANewFileReplaysOrShowsItsGap`.
