# A million runs: bundles, an index, and cursors that survive a restart

## Problem

3,000 cron scripts leave about a million runs within the retention period. At a tenth of that a store had 1.4 GB of memory and 602,000 files, restarted in 16 to 19 s, and used up to a core
while idle, and `ls` took 3 to 22 s. Four things grew with the number of runs: a file and a map entry for each object, the comparison of all objects with both peers after any restart, each
store's listing of all runs every few seconds, and the same listing in `ls`. Removals were a fifth, less visible one: five weeks of them are 72 million map entries.

## Rooflines

A small run is six objects of about 4 KB together.

| Measure | Floor | Why |
|---|---|---|
| Memory | About 30 MB | One key for each 16 KiB of a 2 GB index, and 10 bits of Bloom filter for each object |
| Restart | About 0.1 s | Read those 30 MB, do two TLS handshakes, and copy what was missed |
| `ls --failed` | About 40 ms | Start a process, shake hands, and decode 500 summaries at 30 µs each |
| Idle | About 0.005 core | Eight polls of the peers each second, and 70 objects of scrubbing |

## Where the objects go

`experiments/pebble` runs three designs on the store's keys and sizes, with a commit for every 16,384 objects. These are 300,000 runs on 2 cores, alternately, on a machine with
a load average of 70 to 400, so the times are CPU time. Pebble is v2.1.7 without its log, with Bloom filters and a cache of 96 MB.

| Three rounds | Bundles and `lsm` | Bundles and Pebble | Objects in Pebble |
|---|---|---|---|
| Save a run | 133 to 137 µs, 11 KB written | 282 to 290 µs, 18 KB | 324 to 335 µs, 23 to 25 KB |
| Reopen | 18 to 35 ms | 126 to 990 ms | 132 to 1,105 ms |
| Find an object | 135 to 137 µs | 34 to 39 µs | 38 to 56 µs |
| List a run | 159 to 171 µs | 33 to 42 µs | 44 to 52 µs |
| Erase a run | 1.5 to 2.3 ms, 20 KB written | 34 to 42 ms, 1.8 to 2.0 MB | 233 to 785 ms, 22 to 77 MB |
| Peak memory | 56 to 62 MB | 295 to 309 MB | 304 to 308 MB |

**Objects in Pebble** lose on removal. `rm` promises that the bytes are gone within seconds, and expiry removes four runs a second. In a tree that means rewriting whole tables, where a bundle needs
one hole. A damaged block would also take unrelated objects with it, and there is no way to overwrite it with a peer's bytes.

**Pebble as the index** of the bundles would meet the targets on a store, and its reads are three to four times as fast, thanks to its cache. It lost on two things that no setting changes:

- There is one binary, and Pebble adds 71 packages whose initialization took 1.8 to 2.5 ms (`linked`, five runs). Every `reprise record` would pay that, against a budget of 3 ms for a whole start.
- It ends the process when a write to its manifest fails (`TestFullDisk`). A store on a full disk has to go on serving reads and removals, and the fault tests require that.

I had expected two more reasons, and both were wrong: Pebble runs inside `testing/synctest` with syncs that block, and its exit on a damaged block can be turned off.
`internal/storage/lsm` is about 700 lines because it needs no log, no transactions and no recovery. It holds no saved data: after any doubt it is deleted and rebuilt from the bundles.
A second binary for the stores would remove the first reason, and with it Pebble would be worth another look.

Not built: bbolt, which maps its file and so cannot run on the simulated disk; and moving large objects into the index too, which would need a rename that is atomic with a commit.

## Open and archived at once

My first sketch moved an object from its file to a bundle in one step, and each crash point and each concurrent append needed a rule. Now an object may be in both places, and the open one counts.
Archiving, reopening for an append, repair and recovery all use that one state, and repair needed no new code, since a damaged object is opened and repaired as a file.
It also made the migration free: a directory of release 0.1.0 is one in which everything is open. The rollback was not free. Three old stores on converted directories would have caught up with
each other and deleted the blobs whose links they could not see, so the lock file becomes a directory, which that release cannot open.

## Restart

| Option | Result |
|---|---|
| Compare digests of buckets of objects | Needs no state, but after a minute's outage a fortieth of 65,536 buckets differs, and after an hour three quarters (computed, not built) |
| Save a cursor for each peer | Wrong when the peer returns from a backup and uses the same numbers again |
| **A cursor names the peer's incarnation, and the peer keeps the last committed number of each** | Chosen, like PostgreSQL's timelines. A backup resumes from its own last number |

A cursor skips what the store once had, so a file that was deleted while it was down would never return. The index therefore also lists the open objects, and the cursors are dropped if one is missing.
The first version copied a backlog in key order, so the last names starved and held the cursor back: a restart right after a catch-up took 9 s at 20,000 runs.

## Listing and maintenance

A store cannot tell by itself whether a run is sealed, since its streams may be in other groups. The index of the runs therefore belongs to the maintainer, which sees whole runs. An answer from
it alone would be one node's partial view, so it only selects names, after reading the changes of two stores of each group, and the reader lists those on a quorum.

Removals have no place in the change log, because a tombstone names only fingerprints. Each store keeps its last 65,536 in memory, and a daily scan finds what a restart of all three has lost. A missed removal
only keeps a neighbor longer.

A failure's neighbors were ranked among all runs in memory. From the index that is a range scan, but a daemon that has run for days overlaps every run. A run is therefore dismissed without the ranking if, for each key
that it shares, 64 others ended within five minutes of the failure. Many long failures that share rare devices still cost one scan each an hour.

## Results

[Store internals](../docs/internals/stores.md#many-objects) has the figures at 100,000 runs. **The targets are for a million, and that was not measured.** My one run on a dedicated machine
gave no figure: filling timed out after nine minutes, and the stores still used 4 to 5 cores in each of the three measurements that followed. The likely cause is the index of the runs, which
costs each store about 0.5 ms for a run, and `ls` lists all runs while it is behind. The comparison with release 0.1.0, each change's own gain, and the delay of appends during a catch-up
were to come from the same run, so the pacer has only a unit test. Next time: fill once, wait for the index, and keep the directory.

The simulations run with archiving from seed 1,200,000 on. Seed 1205935 found that a store made no progress when it finished the intents of interrupted expiries one after the other.
Review found two faults that they had missed: an archived tombstone that was applied before the journal's replay deleted a confirmed stream, and ages were wrong after a boot with a wrong clock.
Seed 1200431 of `TestRetentionSimulation` still fails. The maintainers mostly find no available store for over two minutes, by when the simulation's short-lived tombstone is forgotten, so a removed script's
remainder stays. Real tombstones last four weeks. I did not find out why the status probes fail for so long in that schedule.

## Before bundles

The following were measured before stores had bundles, with other work running. The first two rows had 10 cores of their own, and the first its stores on tmpfs.

| Measure | Result |
|---|---|
| List 10,000 runs of four records; 100,000 (`-runs 100000`) | 0.08 to 0.13 s; 0.9 to 1.6 s |
| 10,000 such runs: restart until caught up; catch up from an empty disk | 0.39 to 0.43 s; 1.2 to 1.3 s |
| Verified read of one stream of 200-byte segments | 0.3 to 1.0 million segments/s |

```
go test ./internal/storage/quorum -run '^$' -bench 'ManyRuns|ListAfterExpiry|ReadTinySegments' -benchtime 1x
```
