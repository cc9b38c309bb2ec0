# A thread never got a lock that another thread used in a loop

An independent test of the recorder found that a Python script hung in `logging` if another thread computed and logged in a loop. Both earlier releases have it.

Threads take turns, and that thread gave up its turn only in its `write`, which is inside the lock. Its wake did not end its turn, so the woken thread always found the lock taken again.
A wake of a private futex now hands the turn over, once per time slice for each futex. One limit for all futexes could always pick the wake of the interpreter's lock. Each wake costs one more clock read.

Test: the case `waiter_of_mutex_does_not_starve` of `TestShimKeepsNativeSemantics`.
