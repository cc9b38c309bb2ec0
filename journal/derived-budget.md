# Derived and temporary data give way to saves

In a real hour, the build of an index wrote over 13 GB of temporary files to a store's disk of 24 GB. The store refused saves, the build failed, and it began again.

## Temporary files

| Option | Why not |
|---|---|
| Each writer counts its bytes | Five packages create such files, and the next one would not count |
| `RLIMIT_FSIZE` | Limits one file, not their sum |
| A file system or a project quota of their own | Needs root, and reserves the space also while nothing is built |
| A fixed size | Too small for one disk and too large for another, and it does not shrink as saves arrive |
| **Measure from outside, and cancel the largest task** | Chosen |

Most of the files are unlinked, so the store reads its children's descriptors in `/proc`. They may take half of the space that it could otherwise fill. The other half is the margin for
the 100 ms between two measurements. A canceled task starts again only when twice its size would fit, so it does not repeat the same failure. A restart of the store forgets that.

## Packs, indexes and checkpoints

Refusing them in the store does not work: its peers would accept them, and it could then never catch up. So a store only reports its room, and the writers stop at 80%. From 90% the oldest runs lose theirs.
With one threshold, what was evicted would be published again at once. Any store approves that removal, since it loses nothing that was saved.

The first version evicted too much. A store's status counts removed data for some seconds, and the next pass took another run for the same excess. A pass now subtracts what went in the last 10 s.

Eviction takes one or two passes of 5 s. Saves that fill the last tenth of a store faster than that are refused meanwhile, and wait in their agents.

## On a small disk

A script saved 110 MB in 38 s to three stores that each had room for 160 MiB above their reserve, on tmpfs. One execution each, at the same time.

| | The follower | Stores that refused writes |
|---|---|---|
| 0.4.0 | Kept retrying | From second 18 until the end of the test, with up to 56 MiB of the reserve gone |
| With the budget | Canceled at second 16 with 33 MB, and not started again | At about second 30, and its windows were evicted 2 s later |

Both runs were saved without a gap. The second still misses "never": a tenth of that disk is 5 s of its load. A threshold that follows the rate of saves would close that.
