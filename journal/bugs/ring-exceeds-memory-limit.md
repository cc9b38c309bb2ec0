# The ring could exceed a script's memory limit

An independent reading of the client noted that the script allocates the ring's pages, so the kernel charges them to its control group. With a frozen agent they grow to 128 MiB, which can exceed a small limit.
No such kill was reproduced, as that needs a real control group.

`record` now maps [at most half](memory-limit-overflows-ring.md) of the lowest limit of its control groups. That reads a few small files at each start. Several scripts in one group each take that share.

Test: `TestRingTakesHalfOfMemoryLimit`.
