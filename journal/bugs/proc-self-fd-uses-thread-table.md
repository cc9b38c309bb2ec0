# `/dev/stdout` was resolved among a thread's own descriptors

- **Found by:** an independent test of a fix. No release has it.
- **Symptom:** after `unshare(CLONE_FILES)`, a replay printed bytes that had gone to a file.
- **Cause:** the kernel resolves such paths in the table of the main thread.
- **Fix:** so does the descriptor table, except for `/proc/thread-self`.
- **Test:** `TestDescriptorPathNamesTheTableOfTheMainThread`.
