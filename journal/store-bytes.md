# What a store holds for a long run

**Problem.** After [a real hour](time-typical-run.md) a store held 17.4 GB for 4.6 GB of segments, against a target of 7. Only the pack, about 5 GB, was known.

## The breakdown

`reprise_store_kind_bytes` divides a store's objects by their names, and gives a blob to the link that names it. Counters that follow each write would need the class of every blob in the archive's index,
and a migration. A measurement at a scrape needs neither, and its pause keeps it at 0.5% of the time.

A mixed run of 3.1 million accesses and 4,225 processes (`--hosts 3 --duration 170 --speedup 6 --rate 12`), with three copies of everything. The last column is an estimate from those sizes and the hour's logs.

| Kind | MB | In the hour, GB (estimate) |
|---|---|---|
| Segments | 96 | 4.6 |
| Windows of the pack and the index | 120 | 7 |
| The same, from the follower before the upgrade | | up to 3 |
| Checkpoints | 123 | 2.3, their budget |
| Code | 63 | 0.1 |
| The follower's state | 25 | 0.2 |
| Manifests, and the tables of publications | 7 | 1.1, for 73 seals |

## Copies of derived data

| Option | Bytes on each store, for 9.5 GB | With a store down |
|---|---|---|
| Three copies | 9.5 | Nothing changes |
| **Two copies** | 6.3 | Everything is readable, and new objects go to the other two |
| Two halves and their parity | 4.8 | A third of the reads fetch twice the bytes, and a wiped store has to decode. Not built |
| One copy | 3.2 | A third of the windows is missing, so each command repacks the run, and no follower can continue. Not built |

Two copies keep the rule that any two stores have everything, so listings, backups and the follower's takeover did not change. The cost is a second round trip in a listing of such a run,
which asks each store whether it has removed what only the other lists. Omitting that question for a spare showed windows that had just been removed, and three tests failed.
A ranged read becomes up to three concurrent requests.

In a mixed run with eight kills, pauses and wiped disks, the stores ended with exactly two copies of the follower's state, and `why` and both replays gave the original output.

## Superseded windows

Windows stayed for as long as their lineage had published anything. Now a follower removes those that it has not used for ten minutes. It does so after it has saved a state, so that no successor needs them.
A publication that refers to a few such windows keeps them: it may be that of the failure, and the follower may have passed it.

## What stands between this and 7 GB

By the estimate a store now holds about 12 GB. The segments and two copies of the pack alone are 8 GB, so the target needs one format for both.
The first checkpoints of 400 scripts hardly differ, and each has 5.4 MB. The seals of a trailing worker stay, since `ls` may have shown their IDs.
