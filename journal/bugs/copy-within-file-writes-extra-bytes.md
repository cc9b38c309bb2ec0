# `copy_file_range` within one file copied too much

- **Found by:** an independent test of the clients.
- **How it showed:** appending the last 2 MiB of a file to that file, with a larger count, appended 3 MiB.
- **Cause:** the hook limited the count to the file's size instead of its rest, so it read what it had just written.
- **Fix:** such a copy is limited to the rest. Other copies keep their reads, which earlier recordings hold.
- **Test:** the case `copy_rest_to_same_file` of `TestShimKeepsNativeSemantics`.
- **Cost:** it caused [a regression](earlier-copy-within-file-diverges.md), which is fixed.
