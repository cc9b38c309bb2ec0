# Removal: signed tombstones, garbage by ownership, and epochs

## Problem

One store whose clock jumped 5 days deleted 104 of 297 runs from all three within 10 s. One store with `retention = "1s"` did the same. Saving needed two
stores, but deleting needed one: any store could send a tombstone, and anti-entropy copied it from a single peer. Separately, `rm` during the upload of a pack
left the payloads for ever, and no tombstone was ever deleted.

## Who may delete

| Option | Result |
|---|---|
| The expiring store asks a second one, and stores stay as they are | Covers a clock or a setting, not a bug. A store still deletes on one peer's word |
| Each store decides for itself when a tombstone arrives | A store that deletes on its own clock loses its copy and hides the run. `rm` has no policy that a third store could check |
| A store copies a tombstone only if both peers have it | Fails when C misses an `rm` and B is then rolled back: A's word is all that is left, and the run returns. The mutant "signatures do not count in anti-entropy" is this design |
| **The tombstone carries the signature of an administrator or of two stores** | Chosen. One peer can pass it on. The keys are those of the TLS certificates |

Signatures are inside the tombstone's data, padded to 16-byte entries, so release 0.1.0 reads them as removals of objects that do not exist. A new object kind or
entry metadata would have been refused by it. Merging drops the signatures, so it now waits until all three stores have the removals; the rule of two witnesses then survives any one disk.

My first rule for a tombstone without signatures was to accept it if it deletes nothing here. That is wrong: a store that was down lacks the object, accepts, and becomes
the second witness against the last copy. The strict rule had its own fault, which only a real rolling upgrade showed: a store of release 0.1.0 withdraws each refused intent with a
tombstone that no other store could ever confirm. A removal is now also accepted if neither other store has the object.

With one old store and two new ones, the old one deleted its own copy before the others refused its tombstone, and one store's tombstone hides a run from listings. The new stores
therefore refuse the intent already. With two old stores the old rule holds, and the new store expires nothing.

One store's wrong tombstone was at first thought only to hide a run. A test showed that it deletes: both stores that approve an expiry list through the faulty one, so a hidden pin or failure let
the pinned run and the neighbors expire on all three. A listing whose two stores disagree now waits up to 1 s for the third, and ignores a tombstone that two caught-up stores lack. Those two alone would
be a verified listing. Asking the third only about the disputed objects would be cheaper, but could show a part of a run if the second store lags.

## Whose clock

The age of a run was the time since its last segment by its host's clock, so a host that was days behind lost its runs at once. A record with each store's arrival time would have
cost three objects a run. The file's modification time costs nothing, and errs on the late side after a repair. The age is the second highest of the three stores' answers.
The cost: when two stores are replaced within the retention period, runs expire up to one period late.

A store with a slow clock or a long setting would never propose its third of the runs, so the next store in the rendezvous order proposes after 30 s. Writing that showed an
older fault: a full store maintained nothing, so three full stores never expired anything.

## `rm` against writers

| Option | Result |
|---|---|
| Each writer checks before and after it writes | It was the old design. A writer can die between its write and its check, and a reader may not remove anything |
| A fence on the run's name in the stores | The name can be used again at once, so every write would need a generation of the run, in every group. Old agents send none |
| **Every object names its owner, and the stores collect those whose owner has a tombstone** | Chosen. No writer changes, except in the names of its links |

The first end-to-end run showed one more writer. `rm` from another host, 50 ms after a script ended, was followed by the script's tail, and the run came back with a `data_loss`
gap, for ever. Refusing to remove a running run would have broken scripts that follow the manual, and dropping events in the agent means filtering encoded batches. `rm` now
saves a tombstone for each unfinished script, and the remainder is removed once it is sealed.

The remains of an expiry that beat a pin are removed by a second expiry, whose check is that the old intent is still there. An intent now holds its signed tombstone, which also lets any store
finish an expiry that died between two groups.

## Forgetting tombstones

An earlier entry found no safe rule, because a disk of any age may return. The way out is to refuse such a disk.

| Option | Result |
|---|---|
| A fixed grace period by the clock, as in Cassandra | An older disk revives data without any sign, and one clock decides |
| A returning store deletes what both peers lack | Deletes by absence, object by object, while it serves |
| **Epochs that need all three clocks; a disk two epochs behind both peers is emptied** | Chosen. An old disk becomes an empty one, which the protocol already handles |

Reads now take the first generation of a key that exists, since the tombstones of earlier ones may be gone. What remains: a spool that returns after more than four weeks
brings back the unsaved tail of a removed run, and so does a script that runs that long after `rm`.

## What the simulation found

`TestRetentionSimulation` runs the real maintainers, seals and publishers on the simulated stores, with a retention of 30 s and epochs of 6 s. A schedule takes about 0.35 s of one core on a busy machine.

| Seed | Fault |
|---|---|
| 41 | A wrong tombstone on one store hid a stream, a second store lagged, and the run's links were collected as orphans. One store that has a stream now vetoes that |
| 1100 | A backup was taken before the empty disk had adopted an epoch. Restored later, it adopted the present one and revived a run |
| 2108 | A script's remainder stayed. Reading showed that `rm` ignored a failed scan; I did not trace the seed, so its cause may have been that of seed 61 |
| 15 | Starts that a store had copied together had the same age, so all counted as close to a failure. Starts of one host are now compared by its clock alone |
| 61 | Not a fault of the design: with epochs of 6 s a script's tombstone was forgotten during an outage. Those schedules now have epochs of 24 s |

Reading found that two empty disks would adopt epoch 1 from each other and be ignored by the third store for ever. They now wait for it.

## Mutants

Each mutant replaces one or two expressions through `go test -overlay`, and runs up to 120 schedules of `TestRetentionSimulation` and then 1,200 of `TestSimulation`.
The first time, eight survived both, and one of them also the unit tests. The simulation then gained a store that misses `rm` while another is rolled back, reused names,
combinations, a tombstone that waits for a pin's copy, and a look at the restored store itself. All 20 now fail.

| Mutant | First failure |
|---|---|
| one signature is enough | seed 4: saved data is lost: run "passed" or its code is absent |
| a store accepts any store's tombstone | seed 4: saved data is lost: run "failed" or its code is absent |
| a store copies one peer's tombstone | seed 5: saved data is lost: run "neighbor" or its code is absent |
| signatures do not count in anti-entropy | seed 3: a removed run came back |
| the second store signs without a plan | seed 4: saved data is lost: run "failed" or its code is absent |
| age by the host's clock | seed 2: saved data is lost: run "passed" or its code is absent |
| age by the oldest single store | seed 2: saved data is lost: run "passed" or its code is absent |
| no takeover | seed 9: store A: run "incident" has 1 streams, expected [] |
| no orphan collection | seed 2: store A still has record "derived1/..." |
| orphans by the listing alone | seed 5: saved data is lost: run "neighbor" or its code is absent |
| removed recordings are not collected | seed 9: store A still has record "derived1/..." |
| remains are not removed | seed 55: no convergence without faults: clients are still running |
| no neighbors | seed 4: saved data is lost: run "neighbor" or its code is absent |
| tombstones are never forgotten | seed 2: store A still has the tombstone of run "removed" |
| a stale disk is used | seed 2: the restored store lists a run whose tombstone is forgotten |
| an old disk serves before a peer answers | seed 2: the restored store lists a run whose tombstone is forgotten |
| combination keeps its runs for ever | seed 2: store A: run "member-good" has 1 streams, expected [] |
| a run takes a combination's name | seed 2: store A: the name of the combination of ["member-bad" "member-good"] stood for another run |
| only whole runs expire | seed 11: store A: run "cron" has 3 streams, expected ["start1"] |
| no deltas | seed 3: store A: 16 starts have 15 manifests, expected at most 14 |

## Three faults that the review left

**A disk that returns to a rebuilt group** was emptied, because epoch numbers of unrelated groups were compared.

| Option | Result |
|---|---|
| Move a stale disk's files aside | Never loses data, but every restored backup then keeps days of expired runs, secrets included, until someone notices |
| Empty it only if the peers have some of its objects | After four weeks a healthy group has none of them either |
| An ID that an empty disk adopts with its epoch | A disk that adopts it and then loses both peers before it has copied anything vouches for data that it never had |
| **A set of histories, taken over only after a complete copy** | Chosen. Three empty stores may each found one at the same moment, so a disk relies on its own only once both peers have had it |

The price is that a backup which is restored into a rebuilt group brings back what was removed after it was taken. That is what restoring a backup means.
Backups on two stores used to split the group, and the third store's log advised deleting their directories, although the two had been confirming writes. They now merge in the same way.

**One store's tombstone, with the third store down,** is either a saved `rm` that the second store missed, or wrong. The client cannot tell, but the second store can: it copies a signed
tombstone within 250 ms. The listing waits for that, and otherwise shows the object and is not verified. Letting the first store say whether its tombstone was signed would need no wait, but takes
the word of the store that is in doubt. An object that an expiry's intent names is still hidden, since two stores have signed that.

**A script that started right after `rm`** joined the streams of the removed one, because the agent learns of a removal only from a rejected append. Its own registration is such an append, so the
agent now moves it to new streams if that was rejected, and lists it in no event stream before then.
