# The mixed run against release 0.2.0

The incremental index and the checkpoints had been timed only on a few cores of a busy machine. Here both releases recorded the mixed run alternately,
three times each, on an idle machine with 32 cores: 400 scripts, `--duration 120 --rate 80`, 16 to 17 million accesses, an empty cache, 100 MB/s.

| Command, in seconds | e189544 | 0.3.0 | Ratio of the medians | MB fetched, before and after |
|---|---|---|---|---|
| Ten scripts `--from failure`, 10 s after it | | 18.6, 8.2, 9.8 | | 150 |
| `why` while the scripts run | 52.8, 49.1, 43.6 | 20.6, 21.4, 9.3 | 2.4 | 1,680; 136 |
| `why` after the run | 14.5, 19.5, 26.2 | 7.4, 3.9, 3.7 | 5.0 | 490; 121 |
| `races` | 27.3, 37.7, 35.3 | 10.1, 8.6, 8.7 | 4.1 | 640; 119 |
| `history --key` | 20.3, 20.9, 21.0 | 0.7, 0.7, 0.6 | 30 | 1,950; 29 |
| Two scripts | 3.6, 2.9, 2.9 | 2.2, 2.3, 1.8 | 1.3 | 105; 47 |
| Ten scripts | 10.6, 9.1, 9.2 | 8.3, 10.4, 7.2 | within the noise | 162; 82 |

In 0.3.0 the first `why` followed the replay, so it began 8 to 19 s later than that of e189544, and its ratio is an upper bound.

The wrong guess was that the 2 s below would hold for 400 running scripts. It holds once the workers have saved their checkpoints. Ten seconds after
a failure, `why` uses only 6 or 7 core-seconds in up to 21 s, so it mostly waits. That wait was not profiled.

## Smaller fleets

These figures are for ten scripts of the [mixed run](../docs/workloads.md), with an empty cache and a link of 100 MB/s. The whole fleet and the replay shared 4 cores of a busy machine, on which times vary by a third.
In the longer run the ten scripts have their full length, but there are 2 hosts instead of 20.

| | 200 s, 4 hosts | 1,000 s, 2 hosts | Target, on 8 cores |
|---|---|---|---|
| Accesses of the run, and of the ten scripts | 4.8 and 0.5 million | 17 and 3.3 million | |
| `--from failure` | 1.9 to 2.0 s, 88 MB | 1.9 to 2.3 s, 89 MB | 3 s |
| The same within seconds of the failure, while the workers use the same cores | **6.3 s**, after faults of the stores | **5.4 s** | |
| From the start | 5.7 to 7.3 s, 86 MB | **39 s**, 182 MB | 15 s |
| Its memory, with the scripts | 324 MiB | 334 MiB | 1 GB |
| Its CPU time, relative to the scripts' own | 1.5 | 1.5 | 2 |
| From the start with `--run-ahead` | 3.9 s | 17 s | |

**A replay from the start misses its target.** Scripts that share keys form nearly one chain, so a strict replay takes almost the sum of their CPU times on any number of cores.
Two of them took 11 s, one alone 4.0 s, and both with `--run-ahead` 4.4 s.
