# One relation between runs, and holds

## Problem

A failed run used a device and a database. `ls` showed the 60 other runs on the device as kept. Then 55 of the 100 runs on the database expired, which made the database the rarer peer,
and 41 of the 60 were deleted. The ranking was recomputed from whatever runs existed, so a late run, a failure that went on running or a new clock offset could do the same.
It was also written twice, for the stores and for `ls`, and `why` had a third rule: the 32 newest runs by peer or host.

## Options

| Option | Result |
|---|---|
| No bound, so that the relation depends only on the two runs | Monotone. At 50 starts/s on one database and 1 failure in 2,000, a failure comes every 40 s and has a margin of 60 s: nothing would expire |
| Take the closest runs of each key in turn | Stable when unselected runs expire, but not when one arrives. It keeps 32 of the 60 runs on the device |
| 64 runs for each key | Stable under expiry only. A failure with 500 devices could keep 32,000 runs |
| One record in the failed run that lists the neighbors | One write, and `rm` cleans up. But nothing orders it against an expiry of a neighbor that is already due, as after a late mark |
| **One record in each neighbor** | Chosen. Up to 64 writes for a failure. The expiry's intent protocol already yields to a new record in the same run |

Only the last was built. No ranking without saved state can both prefer a rare key and survive expiry: once the common key has shrunk, the two look alike.

The computed selection still protects a run, so a store keeps at least what it kept before, and full stores, which can save no hold, still expire runs.
Saving every selection would ratchet: each expiry makes another key the rarest, and a polled `ls` would hold nearly everything. A failure therefore holds at most 128 runs, 64 of them while it runs.

At first each hold was a record of its own. After 300 failures and 300 passing runs on one file, that is about 19,000 writes with two listings each, and the first `ls` took 98 s
instead of 4 s, on three shared cores. A record now has all the holds that one listing or expiry adds to a run. One hold for each run would be cheaper still, but `ls` could then name only one of the failures that keep it.

The released code and the new one were compared once on random input. Without holds they select the same neighbors for all 60,000 runs in 40 fleets. Of 20,000 plans for the starts of one run,
19,234 are equal, and the other 766 keep more.

## `why`

`why` ranks with the same keys, but prefers runs that were still active at the failure: by the distance between ends, the holder of a lock came last. Its result lists why it may be incomplete.

Runs are still combined in two ways. `seal` merges their streams into one manifest, in which processes are ordered by start time and which has an ID. `why` concatenates open recordings, so that its own processes keep
their indexes, export files work and nothing is packed again. One mechanism needs `why` to address processes by name first.

## Other ways in which a listing promised too much

- `ls` added the reader's own `store.retention`, which need not be the stores'. It now asks them.
- Running a job again turned the steps of its first attempt into repetitions, which expire one by one, although `ls` had shown `never`. The starts before the first repetition now stay together.
  Applying that to a retention period of dated scripts doubled how long those stayed, so `ls` instead announces repetitions from the second date on.
- A cron name that spanned a failure was shown as kept, and then lost all its starts because none overlapped it. The last one now stays.
