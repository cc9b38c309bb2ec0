# Where the time goes: 500 starts a second, and 5,000 agents

**Question.** Does one group with 4 cores for each store keep up with 500 real Python starts a second across three sites, while runs expire? What does it spend its time on?
Is every start recorded if 5,000 agents start a script in one second, while a site is cut off and a store loses power? The scripts alone need about 200 cores.

## Method

[The module `starts`](../docs/workloads.md#many-starts-on-several-machines) on separate machines: one store in each of three sites, 30, 60 and 80 ms apart, and 510 agents on 51 hosts of 4 cores.
Passing runs expire after 120 s. The test network's tunnel took 1.1 of each store's 4 cores. Each load was run once.

## The first load

Build `0bfeffff`. The hosts' cores allowed 375 starts a second. **All three stores ran out of their 16 GB of memory after 260 s.**

| | |
|---|---|
| A store | 1.4 to 1.9 cores, 30 to 160 MB/s to disk, and about 150 kB of memory more for each run |
| Stored | 13 GB for about 95,000 runs |
| Expiry | None |
| The index of the starts | No progress, with 0.2 cores |
| The first row of `ls`, at 180 s | 25 s |

[The cause and its fix](start-rate.md) came from these samples.

## 5,037 agents at once

Build `a1af9f2b`, with 73 agents on each of 69 hosts. All started the job within 4.4 s. A site was cut off for 70 s from about 3 s after the first start, which was later than planned, and the store of another lost power 8 s after that, for 20 s.
The jobs ran for 24 s at the median, since each core had 18 of them.

| | |
|---|---|
| Recorded, and listed with their true result and no gap | 5,036. All 19 sampled replays had the original output |
| **Refused** (target: none) | **1:** its agent did not answer within 2.1 s |
| Spools empty after the site was back | On 22 of its 23 hosts within 43 s. The last took over 68 s |
| A store's memory | 3.0 to 4.4 GB |
| **`ls`** | **No row within 60 s,** begun 75 s after the site was back. Six minutes later `ls --failed` took 7.3 s, of which 7.0 were its own CPU time |

Two thirds of two stores' CPU time were then in `visitRelatedFailures`, for expiry. Only three jobs had failed, so its index of failures probably held the runs that the outage had left unfinished, and each run is compared with all of them.

## 250 starts a second

The same build, on empty stores, with 276 agents and 55,000 starts in 220 s. **The group does not sustain this rate,** which is half of the target. The listing was not compared with the starts, and expiries were not counted.

| | |
|---|---|
| A store's cores; its children's | 1.2 to 1.8; 0.5 to 1.1. With the tunnel, the machines were 90% busy |
| Its memory | At most 2.1 GB |
| Stored; written to disk | 96 kB for each start; 50 to 60 MB/s |
| **The delay of the index of the starts** | **138 s at the end, and growing by 0.6 s a second** |
| The first row of `ls`, just after the load | 2.8 s. `ls --failed` then did not end within 20 s |

A start costs each store about 10 ms, and 500 a second allow 8. What stands in the way: every store summarizes every start, a start has about eight objects, and it is four times its target size.
