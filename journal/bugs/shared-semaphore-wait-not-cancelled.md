# pthread_cancel did not end a wait for a shared semaphore

A review of the shim's assumptions found that a thread in `sem_wait` on a process-shared semaphore could not be cancelled, so its join hung.

The shim waits in place of glibc, which signals a thread only inside its own cancellation points. In a process with threads the shim now reads the thread's cancellation state before the wait and every 100 ms during it.
It then records `ECANCELED`, and the hook jumps to `pthread_testcancel`.

Asynchronous cancellation around the wait was rejected. It could lose a post, and the unwinder cannot pass the shim's frames, so destructors would not run.
They had not run either for a thread that was cancelled while it waited for a private semaphore. That call is now a jump too.

Tests: the cases of `semaphores.c` in `TestShimKeepsNativeSemantics`.
