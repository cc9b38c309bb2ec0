# A memory limit made the ring overflow with a healthy agent

An independent test of [an earlier fix](ring-exceeds-memory-limit.md) found that a script lost events when it read 60 MiB under a limit of 128 MiB. It had 1/16 of that limit for its ring.

The share is now one half, which undoes most of that fix: a limit of 256 MiB gets the whole ring. A full ring alone cannot exceed the limit, but it can together with a script that needs more than the rest.
Both bugs were examined only with a mock tree of control groups.

Test: `TestRingTakesHalfOfMemoryLimit`.
