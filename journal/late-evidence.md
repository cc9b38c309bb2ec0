# Evidence that comes after its period

**Problem.** [One index](one-index.md) never writes a period again, and late evidence could only lower a grade. So a period's guess about an open request stayed, the true edge had no gate, and a lost update was shown with its sides swapped.
The aim is that dividing a run changes no answer.

**How it showed.** `TestDividingARunChangesNoAnswer` indexes the same simulated events as one period and as ten, for 17 workloads and three clock errors. It computes the vector clocks of the plan, and requires each recorded, `proven` and `likely` edge of the whole run.
Release 0.5.0 fails 29 of its 51 cases.

## Options

Only the last was built. The others were rejected by argument, and have no numbers.

| Option | Why not |
|---|---|
| End a period only after its open requests | Workers that wait in `BLPOP` overlap for ever, so no period would end. A late read has no open request to wait for |
| Amendments that add gates, which the planner reads | A gate outside the order log is lost on paths through processes that are not selected. With levels, which also order unrelated events, it can close a cycle |
| Sort the period again | The source of a late edge usually lies in a later period than its target, so the boundary itself contradicts the gate. It also stores the graph of most periods twice |
| Move the whole request to the period of its reply | A slow query can take effect at once, and then precedes writes of earlier periods |
| **Enforce both possibilities in advance** | Chosen |

An edge needs only that its source is entered before its target exits. So a period can enforce both directions without knowing which is true:

- **From the request.** Its send was entered before every later request, so provisional edges keep that order. They are enforced, and not listed.
- **Into the request.** The process is held between the entry and the exit of its send, so that exit falls into the period of the reply.
- **Between two overlapping writes.** The guess orders the sends, and a provisional edge puts the other send before the first reply. A late read then withdraws the guess from the listing, and the true edge has that gate.

The format gained two kinds of evidence that a reader skips, and a list of withdrawn guesses. The order log and the planner are unchanged.

## Cost

All fixes of the order together, against 0.5.0. Ranges are three alternating executions on four cores of a busy machine. No difference exceeds the noise.

| | 0.5.0 | Now |
|---|---|---|
| `BenchmarkFollower/baseline`, µs for each access | 3.8 to 4.4 | 3.8 to 4.5 |
| `one_key` | 5.4 to 5.9 | 4.2 to 5.3 |
| `four_minutes_with_an_open_request` | 4.2 to 5.2 | 4.1 to 4.5 |
| `inexact_clocks`, one execution | 10.7 | 10.4 |
| Bytes of the index for each access, in those four | 17.6, 24.8, 18.2, 22.0 | 17.6, 24.7, 18.2, 21.8 |
| `BenchmarkBuild -load sql -events 6000000`, core-seconds | 36.6 to 39.5 | 35.3 to 38.9 |
| `-load burst -events 8000000` | 13.7 to 15.8 | 12.5 to 13.6 |

A first replay without a published index pays such a build. These loads have few slow requests. Each adds up to one provisional edge for each process on its key or coupled component, to at most a million in a period.
The time of a replay itself was not measured.

**Accuracy.** `ordercheck -seed 17001` scored 46 real recordings as one period, and with steps of 50 ms. Neither has a wrong `proven` or `likely` edge, of 262,495 and 265,737, and both find 99.80% of 249,148 orderings.
The wrong guesses rise from 4.6% to 5.1%. Two workloads lacked their Python packages. The typical run on separate machines was not repeated.

## Wrong guesses

- Most failures of the property test at inexact clocks were not those of periods. [The search](bugs/search-forces-steps-at-a-clock-error.md) failed in one period too, only at other places.
- Counting every slow request near the boundary as spanning listed true edges as rejected, if its reply fell into the period after all. Now only one whose reply certainly follows counts.

## Not done

- With 45 seeds of the slow and late workloads, one run lost the gate at the send of a `likely` edge that only a rejected guess implied. With 24, one had a cycle of listed guesses from two periods, for a reply within 0.75 s of a boundary. The plan had no cycle.
- At a clock error of 70 times the latency the test checks only the recorded edges, the listed gates and the stale reads: `large-clock-error-defeats-search`.
- A process that does more than wait cannot be held, so its late edges hold the reply.
- Two addresses that look independent 1,024 times are never compared again, and an evicted key starts a new history. A boundary still implies its order.
- A slow request that nobody observes is still guessed to take effect early in its round trip, with or without periods.
