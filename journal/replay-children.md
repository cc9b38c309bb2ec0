# Replaying scripts with many children, from an empty cache

## Problem

The engine was tuned on similar scripts that hand off at every call. Ten scripts of the mixed run, with 143 processes and 477,000 accesses, took 11 s and 22 core-seconds on 4 cores, of which the scripts' own code took 9.6.

## Causes

Each row includes those above it. The machine was shared, so the builds ran in alternation.

| Change | Cause | Time | Core-seconds |
|---|---|---|---|
| None | | 10.8 to 11.6 s | 20 to 23.5 |
| Read children before their forks, and payloads in parallel and through a cache | A fork waited for the child's first block, and an exec for hundreds of blobs in turn. The gates made every script wait with it | 6.7 to 8.2 s | 16.2 to 19.0 |
| A poller earns its polling time by hand-offs | Between scripts that compute for milliseconds, polling for 1 ms after each stop took 13% of the CPU | 5.9 to 7.4 s | 13.2 to 16.6 |

The key-value load took the same time before and after.

## What is left

In 6.2 s, no script ran for only 0.7 s, and on average 1.35 ran. Strict gates make a script wait for its predecessors before it computes, and scripts that share keys form nearly one chain.
So a strict replay takes about three quarters of the scripts' own CPU time, on any number of cores. `--run-ahead` took 3.9 s, and [a cut](failure-cuts.md) avoids the work.

## Bytes

- A read of a derived object fetched whole entries, 3.1 times what it needed. A store now verifies those entries and sends only the requested bytes. Readers check the hashes of their blocks, as before.
- On a full link every read looked slow and was repeated on a second store, which filled the link further. A read now waits up to ten times as long while its store sends other data.
- The table of a pack's blocks was read whole, and so was any index below 16 MB. The table now has pages of 512 blocks.
- For the order log, see [ranks](ranks.md).

The manifest and the root of the index are still read whole. With 28,880 processes the manifest has 8 MB, and takes 130 ms to parse.
