# `history` of a file omitted the rename of its directory

**Found by** an independent test of the clients and connectors.

**Symptom.** A read and then `ENOENT`, with no change between them.

**Cause.** Only calls that named the file were selected.

**Fix.** A rename, a removal or a symbolic link at a directory above it is listed as `may change it`.

**Cost.** A second pass over the requests if the run has such a call.

**Test.** `TestHistoryListsTheRenameOfAnAncestor`.
