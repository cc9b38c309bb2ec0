# A thread with its own descriptors changed those of the others

- **Found by:** an independent test of the core.
- **How it showed:** a thread called `unshare(CLONE_FILES)` and redirected descriptor 1. The replay omitted the main thread's later output, and said `output_exact`.
- **Cause:** `descriptor.Table`, which replay and inference share, and the shim's cache of descriptor flags each had one table for a process. `CLOSE_RANGE_UNSHARE` and a thread that is cloned without `CLONE_FILES` had the same effect.
- **Fix:** the table follows which threads share descriptors, and answers for the thread of each event. The shim stops caching once the threads of a process differ. A gap would have been less code, but would have lost an answer that the recording holds.
- **Test:** `TestThreadsWithOwnDescriptors`, and the case `thread_with_own_descriptors` of `TestShimKeepsNativeSemantics`.
- **Cost:** such a process makes one `statx` more for each call on a descriptor. Indexes are rebuilt.
- **Not covered:** a checkpoint has the descriptors of one thread. Processes that share a table through `CLONE_FILES`, and a working directory that is unshared with `CLONE_FS`, are not followed.
