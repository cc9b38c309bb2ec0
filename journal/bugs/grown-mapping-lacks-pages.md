# A file mapping that grew had no content in a replay

- **Found by:** an independent test of the core.
- **How it showed:** after `mremap` had grown a mapping of a new file beyond 1 MiB, the replay halted at a gap, although `ps` showed none.
- **Cause:** the shim compares only the first 1 MiB of a mapping that began small, and recorded nothing of the other added pages. Only replay noticed the growth.
- **Fix:** the shim records the added pages that the file has as `CallMappedChange` events with the argument `AddedPages`, for which replay first maps anonymous memory. Beyond 16 MiB, or half of the ring, it records a gap.
- **Failed attempt:** a third argument of that event did not reach the recording, which keeps those that the call table names.
- **Test:** the case `mremap_extends_file_mapping_to_large_size` of `TestShimKeepsNativeSemantics`, and `TestMappingThatGrowsBeyondTheRecordedSizeIsAGap`.
- **Cost:** such an `mremap` reads and copies up to 16 MiB. A larger growth is a gap even if the script never reads those pages.
