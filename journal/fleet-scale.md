# Maintenance that scales with the number of groups

## The problem

Across sites 30 to 80 ms apart, a group sealed about 100 runs/s or expired 75, because each run cost several round trips in sequence. Every store also indexed every run of the fleet, so more groups did not help.
`ls` loaded all runs before it printed one.

## Decisions

| Cost | Now |
|---|---|
| Each store followed all groups | It follows and indexes its own. Removals still list all groups when they are decided |
| An expiry for each run | One approval, intent, listing and tombstone for up to 256 runs |
| A heartbeat in each sleeping script's stream | One lease request for each host and store, which nobody saves |
| `ls` listed everything | Pages of names from each group's index, merged by start time |
| The index held each run's expiry time | It holds the time of its last save, so `retention` is not part of it |
| Catch-up read each object | A peer sends the pages of its changes with their objects |

[Store internals](../docs/internals/stores.md#three-sites) has the measurements.

## Rejected

None of these was built.

| Option | Why not |
|---|---|
| Agents seal a run with its last append | Readers trust a summary and a manifest, so one compromised host could attribute scripts to another, or hide a failure from retention. A store would have to scan the run to check, which is the seal. Once batched, sealing was 3 to 5% of a store's profile |
| One tombstone for a time bucket | It is a predicate, so it would also remove a spool file that arrives late, and it cannot be ordered against a pin of one run. A batch of the runs that are due together has the same number of round trips, and keeps exact tombstones |
| One index for the fleet, with entries sent between groups | Each store's memory and disk would still grow with the fleet |
| Copying bundle files | A bundle has holes, and objects that were opened again. Reading its extents into pages reuses the checks of an ordinary append |

## Wrong guesses

- The first `ls` was fast on an idle fleet and slow at 200 starts/s: it had to scan the 1,000 runs of the last pass interval itself. Generated runs now get a pass of their own every 0.7 s.
- After a group had lost its disks, the others no longer noticed, since they do not follow it. They now rescan when no store of it can resume their cursor.
- A wiped store first took 92 s for 650,000 objects. The limit was the floor of the pacing, not the round trips.

## Questions for separate machines

Real herds starve 32 cores, a million runs take 50 GB on three stores, one machine cannot lose the power of some of its stores, and its kernel refused to delay packets, so that proxies hide the TCP window.

1. Are 5,000 real starts in one second all recorded, beside 30,000 sleeping scripts, also when a site is cut off or a group loses power in that second?
2. Do four groups take three times the starts of one?
3. How long do `ls` and the catch-up of an empty store take at a million runs?

[Store internals](../docs/internals/stores.md#separate-machines) has the answers. What the test and its preparation found:

| Finding | Change | Gain |
|---|---|---|
| One herd of 5,004 refused 197 starts, and 451 of the next 587. Renewals were late for a second, so 30,000 sleeping scripts resumed their heartbeats, and were still failing over 80 s later | Heartbeats after a lapse are spread by the store's number of leases. An archived stream that grows uses the journal, not a file and two syncs. Distant stores get one probe, at a random time | Not measured apart, and not at the same size: 0 of 3,559 refused. The launchers of five machines stopped before all their agents ran, probably at a metrics port in the ephemeral range |
| The index of starts fell behind at 1,500 starts/s and stayed 23 minutes behind. Queries of waiting failures searched its whole queue under the mutex, for 0.7 cores | A long queue has a cached lower bound, and a batch is selected without a full sort | Not measured alone. `ls` went from 3 to 4.5 s to 0.5 s, but 19 minutes and a restart lie between |
| An empty store journaled, opened and archived each object | Prefetched ranges go straight into bundles | 26.1 to 15.7 s for 60,000 runs, once each, on 5 busy cores |
| From the code: a third store's cursor never advanced once it was more than a grace time of pages behind | It jumps to the end | Not measured |

The estimate for a catch-up was 33 µs of two cores for each of 6 million objects. It copied 20,000 objects a second instead of 50,000, and its profile was lost.
On one machine, ingestion took 17 µs an object in one goroutine, mostly in the index's B-tree and filters. The empty store also rebuilds its index of starts meanwhile, which could wait.
