# Shared memory of 32 bytes was taken for a semaphore

An independent test of the client found that four results in a shared mapping replayed as zeros, with no gap.

The shim and `checkMapping` recognized the mapping of `sem_open` by its size alone. Both now also require its path.

Test: `TestRecordingReplaysExactly/shared_memory_of_32_bytes`.
