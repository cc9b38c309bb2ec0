# Two SQLite connections beside other shared memory no longer replayed

An independent test of [the fix for stale reads](bug-sqlite-wal-stale-read.md) found it. Shared memory can tell a script of a commit without a call, so the shim gave such a script the real WAL index, whose changes between calls are not recorded.

SQLite locks a mutex as its memory barrier before it trusts the index header, and `pthread_mutex_lock` is already a step that replay can find. The script now keeps its view. If that is outdated at such a step, the thread is preempted there and the view is refreshed.
A SQLite without mutexes shows itself by locking none between its `mmap` and its next call, and still gets the real index. Each `pthread_mutex_lock` costs one more comparison, and a function call once a WAL index has been mapped.

Tests: `TestSQLiteConnectionsBesideSharedMemoryReplay`, and `TestSecondSQLiteConnectionSeesEachCommit` for stale reads with and without mutexes.
