# A grown mapping lacked pages, and `ps` showed no gap

- **Found by:** an independent test of the core.
- **Symptom:** after `mremap` had grown a mapping of a new file beyond 1 MiB, the replay could halt at a gap, although `ps` showed none.
- **Cause:** the shim compares only the first 1 MiB of a mapping that began small, and recorded nothing of the other added pages.
- **Failed attempt:** commit 8d989589 recorded up to 16 MiB of added pages, for which replay mapped anonymous memory. That split the mapping, so a second `mremap` failed in the replay, as after two calls of Python's `mmap.resize`. It was undone.
- **Fix:** the growth is a gap that replay passes, since later changes of those pages are not seen. If the mapping's content is in the events, replay has anonymous memory there already, so the added pages are ordinary changes and the mapping stays whole.
- **Cost:** up to 15 MiB of the ring for each such mapping, if it has room. The gap also shows where the replay is right.
- **Test:** `TestGrownMappingOfANewFileReplaysAndShowsItsGap`.
