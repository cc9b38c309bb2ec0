# Two SQLite connections beside other shared memory no longer replayed

An independent test of [the fix for stale reads](sqlite-wal-stale-read.md) found it. Shared memory can tell a script of a commit without a call, so the shim gave such a script the real WAL index, whose changes between calls are not recorded.

SQLite locks a mutex as its memory barrier before it trusts the index header, and `pthread_mutex_lock` is already a step that replay can find. The script now keeps its view. If that is outdated at such a step, the thread is preempted there and the view is refreshed.
A SQLite without mutexes shows itself by locking none between its `mmap` and its next call, and still gets the real index. Each `pthread_mutex_lock` costs one more comparison, and a function call once a WAL index has been mapped.

An independent test found that the first version made 1% of a writer's updates fail with "database is locked". One barrier lies between SQLite's reads of the two copies of the header, and a reader takes the write lock if they differ.
The second copy now gets a commit one barrier after the first, and none of 90,000 updates failed.

Tests: `TestSQLiteConnectionsBesideSharedMemoryReplay`, `TestSQLiteReaderRarelyTakesTheWriteLock`, and `TestSecondSQLiteConnectionSeesEachCommit` for stale reads with and without mutexes.
