# Many runs: expiry, listings and full stores

**Problem.** Across three sites a group expired under 90 runs/s, and a second group did not help. `ls` took 24 s at 60,000 runs. Full stores kept passing runs and refused the next failure.

Every figure is from one execution on 4 cores of a busy machine, which ran all stores, the load and the proxies. The load saves copies of one bash start of 13 kB, with a retention of 10 or 12 s.
So short a retention makes every store scan each unsealed run, which overstates the CPU time.

## Expiry

| Option | Result |
|---|---|
| One approval and one tombstone for many runs | Not built. A pin looks for an intent in its own run, whose data must be the signed tombstone of that run alone, so that any store can finish or cancel it |
| **256 small runs at once on each store,** in place of 32 | They share syncs and packets, and the protocol is unchanged |
| **A filter of run names in each table of the archive's index** | Listing a run read a block of every table. Scans fell from 26 to 10% of a store's profile, in loads that differed in how much expired |
| **Verify a signer's certificate once** | Not measured alone |
| Each group indexes only its own runs | Not built: the failure that keeps a run may be in any group |
| **Each group seals, schedules and expires only its own runs** | The others index a run and leave it |

| 3,000 starts at 150/s; sites 30, 60 and 80 ms apart | Expired | Rate once it had begun | CPU of a store for each start |
|---|---|---|---|
| Before | 912 after 55 s | About 35/s | 10.6 ms, with most expiries still to do |
| After | All after 50 s | 140/s, about the load's | 10.3 ms |

A burst of 4,800 starts at 400/s, 2 ms apart, expired at 200/s, when the three stores had about 0.8 cores each. That is 10.4 ms for a start, and 0.8 more in the index of starts.
With 4 cores for each store it projects to **about 350 starts/s, which misses 500.** The profile is flat: no function of ours has over a fifth.

**Four groups are not shown to scale.** The same burst saturated the 4 cores with twelve stores. After 81 s each had spent 3.9 ms on a start, and few runs had expired.
Every store still lists each run of the fleet about four times. Looking at other groups' runs only once they are sealed is the next step.

## Listings

The index has a key for each run in the order of a listing, and `ls` asks for pages. Runs that have changed since they were indexed come with every page, and wait in the client until their turn.
At 500 starts/s those are thousands, so the first page is then slow; that was not measured.

About 94,000 runs of `experiments/manyruns`, whose fill was killed, through 2 ms, three times each:

| `ls` | Rows | First row, s |
|---|---|---|
| Without a filter | 128 in the first page | 1.0 to 1.2 |
| `--failed` | 133 | 0.2 |
| `--peer` of one device; of the shared database | 10; 44 in the first page | 0.8 to 0.9; 0.7 to 0.9 |
| A window of 2 minutes | 49 | 0.2 to 0.3 |

The whole listing went on at 1,300 rows/s. **The first version took over 5 s for the first page,** until the store had ranked the neighbors of each failure near those runs.
That is probably also why a window of 2 s once took 25 s. This data is the worst case: all runs were saved within four minutes, so by the stores' clocks each overlaps every failure.
The ranking now stops after 200 ms. That can only show a kept run as expiring, which is the safe direction, and `ls` says so.

| One store | Measured | At 10 million such runs (estimate) |
|---|---|---|
| Disk; its indexes | 804 MB; 326 MB | 85 GB; 35 GB |
| Files | 103 | 1,500, or 4,000 at 25 kB for a run |
| Memory | 118 MB | That and 1% of the indexes, so under 0.5 GB |
| First page | 1 s | The same: a page reads at most 262,144 keys, and a filter stops at 200,000 matches |
| All of `ls` | | 2 hours, and 1 GB for the names that it has printed |

## Full stores

`ls` shows a time before which a run stays, and no store can know that it will not fill by then. So it shows the minimum retention, and how much longer the run stays otherwise.

| Option | Why not |
|---|---|
| Show the full retention, and shorten it from a forecast | A burst fills the stores before the promises run out |
| Add up the sizes of the oldest runs | Blobs are shared, and a reused name frees only a part |
| **Lower the age of expiry in steps while the stores are full** | Chosen. It needs no sizes, and two stores still decide each removal |

**The first version broke the promise of release 0.4.0,** whose `ls` showed the full period. Three stores with a quota of 20 MB and a retention of 72 s were upgraded one at a time, then the reader and the agent, under 3 starts/s and a listing each second.
Of 76 expired runs of the old agent, 28 went before the time that a listing had shown, the first after 31 s.

| Option | Result |
|---|---|
| Each store saves the time of its upgrade | Not built. A catch-up or a restore gives an old run a new age, and an old reader goes on showing the full period |
| **The agent names a stream `e-` once two stores of a group report a minimum** | 0 of 75 old runs went early, and 155 of 181 new ones did, none before its listed time. Agents are upgraded after readers, and a name lasts through any copy |

One run that failed to expire in every pass also stopped the steps for good, so the pause now ends after three passes.

A run of under about 3 kB frees nothing at first, since its tombstone has two certificates. A real start has at least 13 kB.

## Restore

`cluster restore` copies no tombstone: one of the backup could name a key that the running stores have used since.
