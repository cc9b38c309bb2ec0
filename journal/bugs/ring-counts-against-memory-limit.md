# A full ring counted against the script's memory limit

The kernel charges a page of tmpfs to the control group that allocates it. [A share of one half](memory-limit-overflows-ring.md) could get a script killed, and a share of 1/16 made rings overflow with a healthy agent.

The script now allocates at most 1/16, and the agent allocates the rest with `fallocate`: 8 MiB before the start if the share is smaller, and twice the size whenever the ring is half full.
The whole ring at the start was rejected without a build: each start in a small container would allocate 128 MiB. The price is that a stopped agent leaves such a script a smaller ring,
and that the shim counts the agent's pages against the room for copies of deleted files. This was examined only with a mock tree of control groups, by the file's block count.

Tests: `TestScriptAllocatesNoRingPagesUnderMemoryLimit`, `TestAgentGrowsTheRingBeyondTheScriptsShareOfItsMemoryLimit`.
