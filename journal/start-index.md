# A summary of each start, and one index over them

## Problem

Segment headers name a run's peers and files, but not its keys, so "who wrote this row" meant decoding every run on the database. The index has to take 200 starts/s for each group on 2 cores for each store,
hold 10 million runs, find scripts while they run, and never delay a save.

## Who decodes

Decoding an average start of the cron fleet (660 accesses, with TLS and SSH) takes 1.9 ms, or 2.9 µs for each access. It gives 44 uses in 1.9 kB. Only the last row was built; the others are costed from that figure.

| Option | Cost | Verdict |
|---|---|---|
| The agent, in its last append | 2.9 µs beside its 0.6 µs for each access, on production hosts | Decoders would run in the process that must keep up with the rings. It covers no stored run, and a better decoder needs 5,000 upgrades |
| A worker | 0.4 cores at 200 starts/s, and 14 MB/s to it | Workers are optional, and retention cannot depend on them |
| One store, which saves a record in the run | A third of that on each, a write, and another change for maintenance to list | The record needs garbage rules for reused names |
| Every store | 0.4 cores on each | Simple, and the fallback |
| One store's child process, and the others copy from its index | 0.13 cores on each | Chosen. Nothing is written to a run, and a copy counts only if its stream hashes match the copier's own listing |

`experiments/fleetload -duration 60s -retention 20s -hosts 20 starts` saved 200 starts/s of a smaller job across three sites, with expiry. The three stores and the load shared 4 cores. Runs alternated:

| | Without the index | With it |
|---|---|---|
| Cores of a store and its children | 0.74 to 0.81 | 0.92 to 1.06 |
| Save p99, ms | 88, 84, 87 | 172 (beside a linter), 96, 109 |
| Expiry delay p50, s | 4.9 to 5.4 | 9.8 to 10.3 |

No save waits for the index, but on nearly saturated cores its CPU still shows in the tail.

A query for a fresh failure makes the store that it asks decode its whole queue. Each selection first did that, which would have undone the sharing, so a selection now starts 6 s after its failure.

## Large runs

| Option | Result |
|---|---|
| Decode each host's streams up to 8 MiB, again whenever they have grown | Built first. On a mixed run of 20 MB every store decoded all of it repeatedly, and the summaries were stale at its end |
| Incremental decoders in each store | Not built: three more copies of the follower's work and state |
| Peers and files from the headers, and the reader takes keys from the follower's causal index | Chosen. The price is that a failure keeps such a run if it only shared a peer |

A stale summary must widen a search, so that of a large running script ends with a coarse use of each of its peers.
One bug of this kind got as far as a workload: a scan for a substring skipped coarse summaries, and `history` denied a key that only the large run had used.

## The index

Keys are text and not hashes, so a prefix is a range, a glob can be matched, and nothing needs a dictionary that outlives `rm`.
`experiments/startindex` fills an index with copies of the cron fleet's summaries, with Zipf keys:

| Change, each by itself | Effect |
|---|---|
| No rows for files that were absent; a row omits what its term has; peers and paths as suffixes | 1.5 to 1.2 kB and 147 to 100 µs for each start, at 100,000 |
| A row's words come first, and are tested without decoding it; mismatches are bounded | A causal set among a million starts: median 226 to 51 ms, worst 5.4 to 0.26 s |
| Uses that no request names, which are most, under a key of their own | A scan of 200,000 starts: 0.88 to 0.27 s |

A million starts take 1.2 GB of disk, 2% of their runs, and 22 MiB of heap. Ten million were not run; in proportion they take 12 GB and at most 220 MiB.

With that million beside 153 real runs, and an empty cache, `why` took 0.45 s, `history --key` 0.3 s, or 1.3 s for a key that nobody used, and `races` 2.0 s for ten minutes (120,000 starts) and 2.9 s at its limit.
`races` pairs the uses on the client, because the two starts may be in different groups.

## Saturated cores

`experiments/fleetload -round-trips 0 -hosts 8 -rate 400 -duration 160s audit` gave three stores and the load 3 cores in all. The index fell over two minutes behind, and each store grew from 350 to 920 MB.
`why` took 13 s, said that its search was incomplete, and missed the planted lost update. At 50 starts/s for 10 s it found that in 1.3 s, also after the retention period and from an export.
