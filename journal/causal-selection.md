# One selection of causes, and an expiry that waits for it

## The problem

Independent tests of release 0.5.0 showed seven ways in which the run that `why` had named expired, and one in which full stores never recovered.
The stores selected causes with a cheaper copy of the code of `why`. They selected once, from whatever had arrived, and their expiry gave up waiting in the two cases where it mattered.

The options below were judged by those reproducers and by reading. Only the chosen ones were built, and their cost on a run of the typical size was not measured.

## The selection

| Option | Result |
|---|---|
| Raise the limits of 4 and 16, and add steps to the copy | It leaves the large member, the limit of 64 and the message filter, and the next difference |
| Open each failed run as `why` does | A pack and a cache for each failure on each of three stores, also among thousands of small ones |
| **The first step in the store, the rest in a child** | Chosen. All seven reproducers pass |

`crossrun.Finder.selectCauses` selects from the index, decodes the large runs among the members, and selects again. If the failed script's summary is exact and no member is coarse, the first step is the whole function, so the store runs only that.
Any other task moves to a second queue, whose child process runs the function itself.

A selection that cannot finish must not stop expiry for ever. After three attempts, or six hours of backlog, it treats each coarse member as a failure and keeps the last users of its peers. That is usually more than the exact set, but it is not a superset.

The cron fleet now checks that each run which `why` has named during the load stays, and is named again after the expiry. With crashes, `--steps`, `--large-share 0.15` and a retention of 45 s,
release 0.5.0 lost 1 of 17 such runs, and this design 0 of 26, in one run each. Nearly full stores were not part of that.

## What "pending" means

Each store knows the time before which every saved failure has its holds. A run expires only if it was due before that time. In a fleet with running scripts that time is about a minute old, since such runs are read once a minute.

Early expiry lowers the age in steps. Waiting for the holds before each step would allow one step a minute, and so take two hours instead of eleven minutes for all 128.
So only the first step waits, and later ones pause if the holds are three minutes behind. A run that is already older than `minimum_retention` in full stores can therefore expire within that time after a failure.

While expiry waits, a run that becomes due leaves the queue again. Otherwise each pass would list all of them.

## Silent hosts

A host that is cut off may hold a failure. Its lease says since when, and that time counts like a pending selection.

| Bound | Why not |
|---|---|
| None | One destroyed host stops all expiry, and the retention period is also a promise to delete |
| Until early expiry, at 95% | From 80% the stores save no packs or checkpoints, so a dead host would slow every replay |
| **80%, or nine retention periods** | Chosen |

A late host may also deliver the writer. A failure of its time keeps a task, which selects again only when the set of such hosts has changed.

## Full stores

Two rules conflict: a script that may have failed keeps other runs, and its end can be saved only if some run expires. Saving comes first, but only as the last resort: all groups refuse saves, and early expiry has no step left.
The runs that share nothing with the script go first, its neighbors after four passes, and its causal set after eight. The last two need a live lease of its host, so a script whose host was destroyed keeps its causes.

| Load, with stores of 48 MiB and a minimum retention of 15 s | Result, in one run each |
|---|---|
| A backlog of 50 runs of 2 MiB, and a script on a second host | Recovers. Release 0.5.0 had not after 120 s |
| The same, with all scripts on one Redis key | Recovers |
| A backlog of 8 runs of 12 MiB | Recovers, because one run was saved whole in time |
| 6 concurrent runs of 12 MiB | Likewise |
| A backlog of 7 runs of 22 MiB | Recovers after 81 s if all are sent side by side, and after 41 s with the bound below, which was reverted |

Only a run that is saved whole can expire. So 7700e03a let an agent send 16 MiB of its backlog at a time, and one more run.
An independent test then showed a passing run of 70 MB that filled the stores ahead of a failure of 6 kB, which release 0.5.0 saves at once. The bound was reverted. It would need a separate queue for small runs.

[Stores that hold only unfinished runs](bugs/unfinished-runs-keep-stores-full.md) remain open.
