# Dividing a large component

**Problem.** One search held a whole component in memory on one core: about 830 bytes per request, or 125 GB for 150 million. One `KEYS` was enough to cause that.

**Decision.** From 2²⁰ operations a component is divided into up to 512 parts of at least 2¹⁷, which are searched in parallel.

- If a store without derived state has few wide operations, a part is a shard of keys with a copy of each wide operation. Every key keeps its whole history.
- Otherwise a part is a window of time with margins. One short operation between two windows is a barrier, with `timing` edges from and to every actor.
  The price is that replay is serialized at each barrier.
- A further pass over each key's whole history adds the direct edges between windows, by time. Carrying the last writes into each window would take memory for every key in every window,
  and a carried value would look stale wherever a wide write had replaced it.

A store with many batches gets windows too. It was ordered key by key above 100,000 operations, which on 162,000 real pipelined requests left 850 guesses rejected for cycles
and found 97.0% of the orderings. One search rejects none and finds 98.5%.

Considered and not built: carrying each region's state from window to window, which keeps the direct edges but is sequential; and shards for SQL and HTTP, where
a row has several keys and a view overlaps everything.

## Cost

`BenchmarkBuild -load listing|sql -events N` with `GOMAXPROCS=8`, one run each. Four events make a request. The load average was 50 to 120 on 32 cores, so elapsed times
varied threefold between runs and only CPU time is given. Ratios are to 0.1.0.

| Load, events | Build | CPU seconds | Peak memory, MB | Index, MB |
|---|---|---|---|---|
| Redis with one `KEYS`, 8 million | 0.1.0 | 9.3 | 538 | 101 |
| | One search | 14.5 | 1,768 | 99 |
| | Parts | 12.9 (1.4x) | 900 (1.7x) | 101 |
| Redis with one `KEYS`, 24 million | 0.1.0 | 26.6 | 879 | 329 |
| | One search | 41.8 | 5,018 | 324 |
| | Parts | 29.8 (1.1x) | 1,251 (1.4x) | 329 |
| PostgreSQL, 8 million | 0.1.0 | 28.8 | 556 | 100 |
| | One search | 68.1 | 2,103 | 102 |
| | Parts | 63.1 (2.2x) | 1,600 (2.9x) | 77 |
| PostgreSQL, 24 million | 0.1.0 | 91.1 | 753 | 329 |
| | One search | 178.6 | 5,765 | 331 |
| | Parts | 167.4 (1.8x) | 2,055 (2.7x) | 229 |

**PostgreSQL misses the limit of 1.5 times.** Of the 76 extra seconds at 24 million events, 29 are in decoding and 50 in inference. HTTP and runs above 24 million events were not measured.

## Accuracy

Three saturated recordings of 52,000 to 107,000 requests (`ordercheck -operations 8000 -seed 31`, PostgreSQL and REST), divided into parts of 8,192 operations, had no wrong
`proven` or `likely` edge. Their recall changed by -0.01 to +0.06 points. Parts of 512 operations were the stress test: they lose up to 1.7 points, and found these faults.

- Grading each window as a recording of its own was a wrong guess. A window without a stale read gave 3 wrong `proven` and 29 wrong `likely` edges behind a cache, and one
  without an unexplained change gave a wrong `likely` edge beside an unrecorded writer. All parts are now reviewed first, and share those findings.
- A barrier that was a stale read, and a stale read that was taken for the initial value of a window, gave seven more wrong `likely` edges.
- The simulation gave a wrong `proven` edge: any one unexplained state counted as the initial value, although a range delete could have left it.

Aliases and the isolation level were first judged in each window alone, so a window without evidence fell back to the default. The review now sums their votes. A component is not divided if another feeds it, or if it needs windows and a host's clock was not measured.
