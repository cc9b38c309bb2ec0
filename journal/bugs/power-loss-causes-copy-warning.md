# After a power loss, `doctor` called a store a file-by-file copy

**Found by** an independent test of the operator's tools, once in 17 power losses.

**Cause.** The file `running` was not synced, and any content other than its own identity counted as a copy. The content that the tester's stores had is unknown; zeros or a prefix reproduce the warning.

**Fix.** The file is synced before it gets its name, and malformed content is ignored.

**Cost.** Two syncs at each start of a store.

**Test.** `TestMarkerThatAPowerLossHasDamagedIsNoCopy`.
