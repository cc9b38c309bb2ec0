# Backlogs in the stores, and a million runs

**Problem.** [On separate machines](time-starts.md) the index of the starts fell behind at 250 starts a second, and after an outage `ls` gave no row in 60 s.

All figures are from 5 cores of a machine with a load average of 30 to 140, which ran three stores, the proxies and the load. "Before" is `75b7779a`. A load was run once for each build, unless a range is given.

## The index of the starts

The stores already divided the decoding. But a store decoded its peers' share too once a run had waited for 30 s, or when any query was waiting, and each failure's selection is such a query.
So a backlog tripled the work. A store now takes over only from a peer that does not answer, or is 30 s further behind than itself.
The peer also says whether it has the run in its queue: it has no state of an expired run either, for which the others used to wait.

| `startload -rate 150 -duration 70s -retention 40s -failure-interval 1000` | Before | After |
|---|---|---|
| The summarizer's CPU time for a start, on each store | 5.3 ms | 2.0 ms |
| Delay of the index during the load | Growing, to 47 s | 5 to 12 s |
| Expired of 10,500, 50 s after the load | 5,107 | 8,707 |
| First row of `ls`, at 30 and 60 s | 1.6 s; 4.4 s | 1.0 s; 2.8 s |
| `ls --failed` then; its own CPU time | 4.3 and 10.5 s; 2.0 and 3.1 s | 2.3 and 5.1 s; 1.1 and 1.6 s |

The table has all changes of this page. In the last 20 s of the expiries the delay rose to 21 s with an idle summarizer. That is probably a run that rests for 100 times its reading, and was not traced.

| Smaller change | Gain |
|---|---|
| The filters of the archive's index have the keys of the change log | `findArchived` fell from 7.5 to 5.1% of a profile, in loads that differed in how much expired |
| An expiry that has to wait for the holds returns before it scans the run | Not measured alone. The first version still counted as a scan, and delayed the real one, which a test found |
| A listing of failures reads only the headers of unsealed runs that have passed | About half of the client's CPU time, in the last row above |

**A wrong guess** was the cache of 16 templates, with one for each agent. With 20 agents, loading them is 4% of the summarizer's time.
Skipping Python's imports within the decoder would save an estimated 18% of it, or 0.4 of 12 ms, and was not built.

**What stands in the way of 500 a second:** a start costs each store about 12 ms with its expiry, and 4 cores allow 8. The kernel has 22% of the profile, allocation and collection about 20%, and no step of ours over a tenth.
Halving that needs fewer objects and requests for a start, such as one tombstone for many runs and no manifest for a run that has passed. A start still stores 97 kB.

## Thousands of failures in one minute

Each expiring run decoded all failed and unfinished runs around it, and up to 1,024 goroutines ranked each failure again, since none saw the others' result. They also kept requests from a core.

| Change | Gain |
|---|---|
| Decode the index's entries and compute their keys once, skip a failure that is ranked and lacks the run, rank a lost tail once, and compare each distinct footprint once | Together, `BenchmarkBurst/1250` takes 1.1 to 1.3 s, and took 4.9 to 6.8 s, alternately three times each. The first two alone gave 1.5 s |
| One such task runs at a time, and a pass gives them 2 s besides the longest | Bounds them to one core. The benchmark has one goroutine, and does not show it |
| `ls` ranks for at most 200 ms among 512 runs or more | Not measured alone |

With `startload -rate 600 -duration 8s -retention 30s -loss-interval 3`, 1,600 of 4,800 starts lose their host. At 55 s, `ls --failed` took 7.7 s before and 1.2 s after, and the first row of `ls` 3 s with both.
At 9 s, with all cores busy, both builds took 14 s for `ls --failed`, and the first row of `ls` took 2.4 s before and 19.7 s after. Below 2,000 indexed runs a listing reads all, which may explain that.
The silence of 60 s did not appear here with either build.

**The ranking is still quadratic:** `BenchmarkBurst/5000` takes 17 to 28 s, once. A failure prefers the runs that share a rare key with it, so it must look at each run of its minute.

| Option | Why it was not built |
|---|---|
| Group the runs by footprint, and take the nearest of each group | With a device in each footprint, the groups are nearly as many as the runs |
| Stop at the first failure that keeps a run | A run that none keeps needs all rankings, and so do the holds that precede its expiry |
| Keep every run that overlaps very many unfinished ones | Daemons would stop all expiry |
| An inverted index from each key to its runs, by time | It would end the quadratic cost, but was too large a change of what decides a deletion for the time available |

## A million runs

Three stores of a million synthetic runs need 27 GB, and 7 were available. [The manual](../docs/internals/stores.md#many-objects) has 110,000 and 220,000, over loopback.
`BenchmarkFirstPage` builds only the index of the runs:

| A store's part of the first page, ms | 100,000 runs | A million |
|---|---|---|
| No filter | 1.6 | 2.4 |
| `--failed` | 0.1 | 0.6 |
| A window of 2 minutes | 1.4 | 21 |
| The peer that all use | 15 | 132 |
| One device | 11 | 259, with the ranking limited to 200 |

The rest are estimates, extrapolated linearly from those two sizes:

| One store | A million runs | 10 million |
|---|---|---|
| Memory while idle | 0.4 GB | 1.8 GB |
| Disk: the indexes, at 3.6 kB for a run; with Python starts of 97 kB | 3.6 GB; 100 GB | 36 GB; 1 TB |
| Files, with those starts | 1,600 | 16,000 |
| First page of `ls`, of a peer or of a window | Under 1 s | 1 to 2 s: a filter stops at 200,000 matches, and the ranking after 200 ms |
| `ls --failed`; `failures`, at one failure in 2,000 | 0.1 s; 0.3 s | 1 s; 3 s |
| `history --key` of a rare key | 0.1 s | The same: it depends on the key's users |

These are for idle stores. Under load, the unsealed runs of the last seconds dominate, as the first table shows.
