# A `stat` on a hung mount stopped every thread

An independent test of the client found that a script hung when it joined, with a timeout, a thread that called `statvfs` on a mount whose server did not answer.

File queries kept the run lock, and a waiting thread preempted only a holder that used CPU time. It now takes the lock from a query that has lasted 100 ms, as it does from a `vfork`.
Releasing the lock for every query would have changed how the threads of all other scripts interleave.

Test: `TestHungMountBlocksOnlyItsCaller/threads`.
