# Processes that share their descriptors replay with separate ones (open)

- **Found by:** a search for the mistake of [thread-with-own-descriptors-falsely-exact](thread-with-own-descriptors-falsely-exact.md) elsewhere.
- **How it showed:** a child of `clone(CLONE_FILES)` redirected descriptor 1 to `/dev/null`. The replay printed what its parent then wrote there, and said `reproduced`.
- **Cause:** `descriptor.Table.Fork` always copies, and each process applies only its own events to its table.
- **Why it is open:** no fix was tried. One needs the order of the descriptor calls of both processes, which are read and replayed independently.
- **Test:** the case `process_shares_descriptor_table` of `TestKnownDifferencesFromNativeSemantics`, which is expected to fail.
