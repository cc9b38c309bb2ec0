# Widening `why` and `races` from the failure

**Problem.** On the mixed run, five minutes into a real hour (400 scripts, 8 cores, 2 ms, cold), `why` took 35.6 s and 1.4 GB and blamed an unrelated lost update, and `races` took 95 s.
Both decoded whole processes, chosen by edges, and replayed each script from its start. The experiments then ran into their timeout.

## The wrong answer

It had two causes, and needed both.

- `ListAncestors` followed every edge into an earlier access. A thread of a relay enters `recvfrom` before another thread answers the failing script, and returns seconds after the failure.
  The sender of that message became an ancestor, and its reads, being the latest, "the last thing that the script learned". Such an edge is now skipped in other scripts.
- The best finding was stated whether or not its trial had run. One that the timeout or the number of suspects left untested is now only listed, unless it is an error that the recording links to the failure.
  So is a race between other scripts that nothing links to it. Ranking those findings lower was rejected: the next one, such as a handled error, would become the cause.

`races` printed different lists cold and warm. It takes the first entry, that entry's label and some of its processes from `why`, whose experiments timed out only when cold.
The old build reproduces that on one cache with `--experiment-timeout` 1 ms and 60 s; the original pair of outputs was not kept. `races` now reports the timeout, and its near steps do not depend on the explanation.

## The steps

| Step | Requests examined | Periods on either side | Final if |
|---|---|---|---|
| 1 | The script's last 4 | 2 | A replay confirms a cycle on one footprint, above which nothing ranks |
| 2 | Its last 32 | 8 | The same |
| 3 | As before: 256, with those of ancestors | All up to 10 million events, and otherwise 256 within a budget | Always |

A step asks the key index for the users of those keys, period by period away from the failure, and takes all of a period or none. Runs of up to a million events have only step 3.
A message that quotes an error leads straight to step 3, so that races on busy keys do not use up the timeout. `races` widens the same periods until its list is full.

## Measurements

A mixed run of 5.3 million accesses (3 hosts, 150 s, `--speedup 3 --rate 60`; the race's scripts have 65,000 accesses each), finished, on 4 shared cores that also ran the stores, 2 ms away, with an empty cache.
Executions alternated. Each row but the first and the last turns one change off. All outputs of `why` were equal.

| | `why`, s | `races`, s |
|---|---|---|
| Before | 8.7 to 8.8 | 12.8 (one execution) |
| No near steps | 9.1 (one) | 4.4 (one; only its own listing) |
| No checkpoints | 2.4 to 2.9 | |
| Neither checkpoints nor parallel replays of the two scripts | 3.6 to 3.8 | |
| Records read from the start of each process | 1.8 to 1.9 | |
| No early exit from `findRace` | | 2.8 to 2.9 |
| All changes | 1.6 to 2.0 | 2.4 to 2.8 |

The gains of the last two changes are within the noise at this size. Listing keys during the experiments and ordering only the listed pairs took `races` from 5.7 to 3.3 s together, without checkpoints.
Matching a key's namespace took step 1 from 12 processes and 0.5 s to 2 and 0.1 s: `id=1` had selected the hottest row of another table.
Shared code paths and kernel keys now come from `LocalKeys` and not from the labels of every period, which was not timed alone.

At 40 ms, each command takes 3.4 to 3.5 s (two executions). On 79 recordings of whycheck (`[et][ie][gn]*_*`), the kind and the label are the same before and after.
Those runs are small, so only the mixed run and unit tests exercise the near steps and the budget of step 3.

## What is left

- Step 3 is no faster than the old search. The planted lock wait, which no replay can confirm, takes about 7.5 s on 4.4 million accesses.
- Trials cannot run ahead, since a process that has run ahead cannot be copied. They have no gates, so there is little to gain.
- `counterfactual.LoadTail` and the guess of a line of code still read their process from its start, and so do the decoders of SSH and HTTP/2. A script without a checkpoint is replayed from its start, for which the default timeout allows.
