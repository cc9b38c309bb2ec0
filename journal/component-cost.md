# The cost of ordering an SQL or HTTP server

## Problem

The index may take at most 1.5 times the time and size of release 0.1.0. That release ordered each key alone, did not decode MySQL, and found 70-80% of the orderings. On real saturated recordings
the current rules took 2.4 to 2.7 times its CPU time, and their index was up to four times as large. The generated benchmark had hidden this, because it has one column and no predicates.

## Changes

CPU seconds of one stage, on recordings of 107,000 PostgreSQL, 53,000 REST and 264,000 pipelined Redis requests. The machine was busy, so differences below 0.2 s are noise.

| Change | Gain |
|---|---|
| Reuse the slices of operations, cache row descriptions, and format lock names and JSON without reflection | Scan: PostgreSQL 2.1 to 1.4, REST 2.6 to 1.8 |
| Sort held edges by a counting sort that also serves `unseen_conflict`, and allocate the lists of mutations once | Inference: PostgreSQL 1.7 to 1.5, REST 1.7 to 1.4 |
| Decide after 1,024 short runs that pipelines are interleaved, and keep the scan position of a step that does not fit | Inference: Redis 1.8 to 0.7 |
| One cover for the queries of a path | Inference: REST 1.4 to 1.3; curl, with one process per request, 1.1 to 0.5 and half the size |
| Reads skip covers that have no write | None that we could measure |
| One lookup of each region's footprint, and no sort of a table that is used by one key | Inference of 2 million generated queries: 28 to 22 |
| Pack the order log by column, and store the source of an edge as a difference | Size: PostgreSQL 12.5 to 8.4 MB; 100 million Redis events 1,520 to 1,140 MB. Planning is 3-15% slower |
| `unseen_conflict` stores no key and no duration | Size: 3-8% |

We guessed that the 15 covers of an average operation were the cost. They were not: the profile is flat, at about 4 µs per operation, and mostly cache misses, since operations lie by region and are visited by time.

## Not built

- **Windows for small components** would use all cores and save about a second per 100,000 requests. They add a review pass and, at 1,000 operations per window, lost up to half of the `proven` edges.
- **Running the stages of one search in parallel** leaves the search itself, a quarter of the time, on one core. We estimated 2.2 times the elapsed time of 0.1.0 at best.
- **A guessed chain through overlapping writes** would nearly halve the `unseen_conflict` edges of 400 scripts, which are two thirds of that index. But each order that the times show would then
  depend on guesses, which a cycle can reject.
