# What `history`, `races` and `why` read of a long run

## Problem

[In the typical run](time-typical-run-2.md) all three grew with its length, and took 12 to 15 s at 40 ms. A temporary build logged each read that waited, with its caller.

| Finding | Change |
|---|---|
| A key index spans three chunks, which the published file took for a sequential reader. It then fetched the next 32 MiB | A lookup announces its blocks |
| `history` read the key index of every period, twice, and ran the glob on each key if the pattern began with `*` | A Bloom filter in the metadata skips periods, and every literal of the pattern is tested first |
| A reader of a section fetched up to 4 MiB past its end, so more the longer the run had gone on | Readers announce ranges of accesses, for 256 processes at once |
| `history` widened by periods, four times at a step, and loaded twice its limit | It widens by decoded accesses, and loads 256 more than its limit |
| A trial read its process from the start | It reads the first 4,096 accesses, and goes on from a resume point |
| A lock wait always took the widest step | With a granted lock or a conflicting write, and a passing trial, a near step with the peer's other clients is final |

The trials themselves were not the wait: five took 70 ms each. They still run in turn.

## Measurements

A finished mixed run of 11 million accesses in 17 periods (4 hosts, 300 s, `--speedup 3 --rate 60`), at 40 ms, cold, on 4 cores that also ran the stores. The builds alternated.
**That run is too short to show what grows:** the gains in the typical run are not measured, and no change was timed alone.

| Command | Seconds before | Now | Core-seconds | Cache, MB |
|---|---|---|---|---|
| `history --key '*trunks*'` | 1.3 to 1.4 | 1.3 to 1.4 | 1.0 to 0.4 | 66 to 9 |
| `history --key counter:1` | 5.9 to 6.4 | 2.0 to 2.5 | 7.4 to 4.1 | 114 to 53 |
| `races` | 3.5 to 3.7 | 3.1 to 3.4 | 5.1 to 4.9 | 95 to 86 |
| `why`, the lost update | 2.5 to 2.7 | 2.5 to 2.6 | 2.4 to 2.0 | 70 to 70 |
| `why`, the lock wait (two executions each, not alternating) | 17.1, 17.9 | 9.2, 8.7 | 17 to 6.4 | 243 to 113 |

The outputs are equal, except for the notes of the lock wait.

## What still grows

- The filter ignores digits. A rare key of a busy family, such as `route:9123`, needs the key index of each period: 250 kB, or about 70 MB for an hour (estimated).
- A process with an epoll instance or an eventfd is still read from its start for a trial.
- A failure that neither a race nor another script's lock or write explains takes the widest step, which reads the failed script whole.
- The search for a recorded path waits for one process after another beyond three periods, and a lock holder's timeline is read to its end.
- Opening the manifest and the index's metadata.
