# The order of a few scripts, from ranks

## Problem

Order between two scripts can pass through any other, so a plan read the order log of the whole run. Two quiet scripts cost as much to plan as five hundred busy ones.

## Options

| Option | Result |
|---|---|
| A vector clock for each script, stored with its events | Exact, and quadratic in the number of scripts |
| A projection by the stores | Exact and small on the network, but a store would spend seconds of CPU for each replay |
| An event's position in the order log as its rank | Needs no computation. On ten scripts of the mixed run it gave 71,338 gates |
| **Lamport timestamps that only a wait raises** | Chosen. 29,775 gates. Only the last Entry of each rank, and the waits that raise the bound, are stored: 1.9 million instructions became 463,000 steps of one to three bytes |

A wait needs gates only on the entries with the highest selected rank up to its bound, because those have waited for all lower ranks.

## Cost

Ranks order events that no path connects. Ten busy scripts took 8.8 to 12.8 s with them and 7.6 to 8.8 s with exact gates; two took the same time with either.
So each period decides for itself, by the size of its log for each selected access. A boundary is a barrier, so the two kinds of gates mix freely.

A process that stops early would hold others that do not depend on it, and a gate between workers costs a round trip. Only a plain local replay therefore uses ranks.
If such a replay diverges, other scripts may halt earlier than they had to. The divergence and the status are the same.

The property tests of plans check ranked gates against the same graph as exact ones. For two of 100 scripts, `TestFewScriptsOrLatePeriodsReadLittleOfTheIndex` reads 21 KB in place of 1.5 MB.

## The threshold

At 172 million accesses, ten scripts took 117 s, against 71 s in release 0.2.0. On a run of 9.8 million, with 454,000 selected, 5 cores of a busy machine and a warm cache, the two kinds of gates ran alternately:

| Gates | Times | Cache |
|---|---|---|
| Exact | 9.9, 9.7 and 15.3 s | 109 MB |
| Ranks | 13.6, 17.1 and 24.8 s | 85 MB |
| The threshold of 100 bytes for each access | 9.3, 13.2 and 17.7 s | |

Ranks thus cost at least 8 µs for each access. The threshold had weighed only the cost of the log: 10 ns for each byte on the link, and 7 ns to project it. Equal costs give 500 bytes.
By extrapolation the full run has 130 bytes, so it used ranks and now does not. That would explain the regression, but the full run was not repeated. The engine used a quarter of the CPU time, and the projection 0.17 s.
