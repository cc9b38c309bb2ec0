# The first replay after a failure

## Problem

`--from failure` had been timed mostly after the workers had finished. On the mixed run at 172 million accesses, the first one took 43 s and fetched 834 MB, and a later one 5.6 s and 137 MB.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Each worker and each command sealed its own recording, and the follower publishes one at a time | With the other scripts still running, on 4 saturated cores, it published 11 indexes within 65 s of the failure, each in 2 to 9 s | Readers that need only the failure share a recording |
| A worker paused after a periodic job for as long as the job took, so the next had more to replay | The jobs grew from 14 s to 320 s at full size | No pause; runs that wait go first |
| Causes were sought in turn, and checkpoints fetched only afterwards | The link was idle while the command waited for the index | Two at once, beside the fetch |
| The search for the cause of a lock timeout reads whole processes, one for each unanswered request to that server | 50 processes and 15 s at full size, against 1.2 s for the lost update | **None yet** |

The first guess was that the queue at the follower explained the 43 s. It explains at most 15 s of them: that run had ended, so there were only three recordings. The changes were not timed separately.

## When a recording is shared

A reader still scans the new segment headers, so it never misses a later failure. It takes the latest recording only if that has the same scripts, streams and number of failures, is at most
a minute old, has lost no host, and no host lagged by over a second when it was sealed. Taking it without the scan would save more, and could show the wrong failure.

## Rooflines at full size

These are single measurements on 4 cores, over loopback, for ten scripts.

| Part | Time |
|---|---|
| Opening the run, with a manifest of 13 MB and 41,703 processes | 0.5 s |
| The root of the index | 0.15 s |
| All ten from their start with `--run-ahead` | 14.9 s, 54 core-seconds |
| The same without any gate | 16.3 s, 58 core-seconds, of which the engine took 11.5 |

Opening is thus not yet the bottleneck, and the manifest stays whole. A strict replay cannot approach the 15 s by a faster engine: the scripts and the kernel take four fifths of the
CPU time, and the gates make them [nearly one chain](replay-children.md#what-is-left).
