# `why` said that a sleeping lock holder waited for a pipe

An independent test of the on-call commands found it. The holder used ncclient, and was in `time.sleep`.

**Cause.** The chain followed the thread that sent the request, which is the I/O thread of the library and polls its wake-up pipe.

**Fix.** `isIdlePoll` recognizes a poll on which nothing is due, and the chain goes on with the main thread. A first version also matched a stalled HTTP download, whose outcome is known before its body ends.

**Tests.** `TestHolderIsNotDescribedByItsIdleThread`.
