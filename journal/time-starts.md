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
