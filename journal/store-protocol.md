# Store replication: mutual recognition instead of ordered incarnations

## Problem

Two of three confirmations must keep a segment safe when one store returns with an empty or old disk. An exhaustive model of
one object showed the failure of plain counting: A confirms, loses its disk and catches up from B and C; the write then
reaches B, the writer counts two, and A and C both say "absent".

## Options

| Option | Result |
|---|---|
| Raft | Both Go libraries lost a committed entry, with no error, when a voter came back empty and the leader was dead. Immutable objects with one writer need no order |
| Numbered incarnations, registered durably with a peer (the starting design) | Not built. A store that reaches only one peer cannot know the highest number, and the registry is more state that an old disk rolls back |
| Random incarnations, announced by the starting store | Rejected on paper: a delayed announcement from a dead incarnation moves a peer's view backwards |
| **Random incarnations that each store polls, one request at a time; two confirmations must name each other** | Chosen. Nothing is durable, nothing is ordered, and a view cannot go back |

The cost: two stores that a writer can reach, but that have not reached each other since one restarted, are no quorum.

The starting design also made a store catch up before it confirmed anything. With the pairing rule that is not needed, and it would
leave a group without redundancy for new writes during the hours that a large disk takes. A stream still needs its prefix first.

Numbered pin and expiry intents became randomly named ones that a tombstone withdraws, which needs no agreement on a number. Blobs
have no tombstones: a store deletes those that none of its links name, and copies only those that one does.

## Simulation

The first plan was to step state machines by hand. Running the real stores and clients under `testing/synctest`, with each message
and sync as a scheduled event, covers recovery and the journal as well, but a seed is not exactly repeatable. A schedule takes about
20 ms of CPU with `GOMAXPROCS=1 GOGC=1000`, and about 70 ms with eight threads and the default collector.

| Bug | Found by |
|---|---|
| A link that was corrupted and then removed kept its blobs forever | Seed 797 |
| A store whose recovery failed at a sync listed less than its disk held, and counted towards "all three answered" | Seed 5201. Five other seeds lost data before the same fix, and none of 30,000 after it |
| Pin saw the tombstone of an expiry's intent on one store, missed the earlier tombstone of the data, and was confirmed | Seed 10792, once in 90,000 schedules. Pin now lists twice |
| Confirmations out of order lowered a store's confirmed length, and the writer stalled | An ordinary test hung. The simulated agent restarted on every timeout, which hid it through 90,000 schedules; now half of its waits have none |

Ignoring incarnations first failed at seed 147, too slow under the race detector. A quarter of the schedules now send most writes and
disk losses to one store, and the three weakened protocols each failed within 40 such schedules in four trials.

After these fixes seeds 1 to 100,800 passed, in 26 minutes of CPU time.

## A second review

Reading the code against the one-object model found no fault in the pairing rule. It found these:

| Finding | Outcome |
|---|---|
| "All three answered" assumed one instant. A can answer from an empty disk and catch up, and B can then lose its disk and answer the same request: a verified listing without saved data. The model has one disk loss, and the simulation's checker gets its answers at one instant, so neither can show it | Fixed: the same three incarnations must answer twice |
| `revoke` returned after two confirmations, and the third store kept serving the client (found by the fault tests) | Fixed: it waits for all |
| Clients, and peers that pull, accepted a revoked store as a server | Fixed: a client asks the other two, which costs two more handshakes for each store |
| Every listing read every tombstone ever written | Fixed: runs that have only tombstones are omitted, and fetched only if another store lists them. Without that second step the simulation revives a run at seed 11 |
| Tombstones are never deleted | Kept. No age is safe while a disk of any age may return, and an expired run may hold secrets |
| `pin` keeps failing after an interrupted expiry | Kept, with a message that says what holds. A pin cannot tell a dead expirer from a paused one. I designed a fence (stores that hold the pin refuse the tombstone, and all three must answer), but a tombstone on a detached disk still comes back and beats a confirmed pin. Voiding it then can show a partly removed run as whole. Neither was built |
| A new script can be confirmed a link that a concurrent expiry of the same run name then removes | Kept and documented. Unique link names would fix it, at one link for each host instead of one for each run |

The next long simulation failed at seeds 14817 and 75474: a store looked for missing blobs only when a peer's links or blobs changed, so it
never copied those of a link that it repaired later. After that fix seeds 1 to 100,800 passed.

## The four faults that the second review left

**Links.** A link is now named by its hashes and an owner: a random name for each upload of an agent, and the recording's ID for a manifest or a pack.
A random name for each call was simpler, but every retry during an outage, and every seal, would have added a link. The simulation finds the old
naming at seed 140.

**A pin after an interrupted expiry.** No protocol can tell a dead expirer from a paused one, so its tombstone has to be made harmless.

| Option | Result |
|---|---|
| A write-once register that pin and expiry race for | Rejected on paper: a store that loses its disk can vote twice, and a correct version is Paxos |
| Finish the expiry, since it had decided | Safe, but it deletes a run that a user has just asked to keep |
| Void the tombstone | Rejected on paper: stores would have to undo a deletion, and a voided tombstone no longer stops an old disk |
| **Copy the run to the next generation of each key** | Chosen. Stores need no new rule. The intent's name carries the highest generation that the expiry saw |

My first version removed the originals after the copy. A listing that spans the copy and the removal can then show neither, so they stay, at twice the
space. The simulation passed 4,500 schedules with the copy switched off, because its expirer was never slow between its decision and its tombstone.
With a delay there it fails at seed 9. Seed 47437 then found a fault of the copy itself: the tombstone arrived between the records and the streams, and a
second `pin` was confirmed on what was left. An intent now lists its objects and is copied first, and that copy blocks pins until all are safe. Deleting the
remains instead would be another expiry that could be paused.

**Tombstones.** I found no safe rule for deleting one. An epoch that marks old disks as untrusted would have to be known before a store answers anything,
and old spools need tombstones too. A list of what is alive deletes by absence. So they became small: 16 bytes for each object, in tombstones that any
store may merge, since merging changes no removal. A short script's run cost two files of 4 KiB; it now costs 144 bytes of disk and 251 of heap
(`BenchmarkListAfterExpiry`, 20,000 runs). The heap could be avoided with sorted files and filters, which was not built.

Tombstones no longer belong to a run, so a listing cannot carry them. The client instead asks each store about the objects that only others listed.
Merging brought two new cases. A catch-up whose tombstone has vanished must fetch its replacement; the simulation did not find the omission in 4,500 schedules,
so it has a unit test. And a merged tombstone that is damaged before any peer has it must be discarded (see below).

**Appends to another agent's stream.** Storing the creator's certificate with each stream would have had to survive catch-up and repair. A prefix in the
name needs no state. The store checks it against the certificate's name, so a renewed certificate keeps its streams.

**A restart on a full disk.** Recovery ended with a checkpoint, which needs space. It now falls back to rewriting the journal in place and syncing it.

**Old spools.** A refusal had no origin, because it may belong to a later run of the same name. It is now a stream named by its content, so a tombstone
identifies it. The new test then found three more ways to the same ghost run: a spooled registration of a refused script, the ring or the heartbeats
of a script that was never admitted, and the spool of an agent that had restarted during an outage.

## Damage to the only copy

The simulation's writers used to retry until everything was saved. With writers that give up, 7 of 8 batches of 2,500 schedules failed to converge (seed 20662, for
one). An unsaved tail on one store was corrupted, no peer could repair it, and a restarted peer needed it to catch up, for ever. The store now discards a part with a
wrong checksum once both peers say that they lack it, and starts a new incarnation. It cannot wait for them to be caught up, since it is what blocks them.

With the final code seeds 1 to 9,600 and 44,001 to 60,000 passed. About 92,000 others ran before the fix for seed 47437, which was their only failure.

## Expiry against pins, again

**An expiry that resumes during the copy** used to win, and left a part of the run.

| Option | Result |
|---|---|
| Stores keep the files of a removed run while a copy is announced | Rejected on paper: it needs a hold in every group, a listing of removed objects to resume, and a second state for every append |
| The expirer checks the time before it sends the tombstone | Rejected: it can be paused after the check, with the request in a socket |
| Stores refuse the tombstone if they have a pin | Not enough. The expirer runs inside a store, which was paused with it and has not seen the pin |
| **They refuse it if they have a pin or their copy of the intent is 5 s old** | Chosen. Each store uses its own clock, and a refusal only drops a message, so no promise depends on it |

Only the first tombstone of an expiry can be refused; after it the other groups must follow. Two thirds of the simulation's seeds remove the check, to keep
the copy under test. One case remains: a tombstone that one store accepted in time and spreads during the copy.

The next long simulation lost the code of a **confirmed** pin (seed 12201, once in about 19,700 schedules). Only one store had the tombstone. The copy listed
the run once for each kind: the listing for the links included that store and showed none, and those for records and streams came from the other two. I had
assumed that what one listing shows as removed stays so. The fault was older than the refusal, which made a tombstone on one store common enough to find it.
The intent now lists links too. Reading that code showed a second case: a blob that was "not found" counted as never uploaded, although the tombstone may have freed it.
Seeds 1 to 21,000 then passed, and 21,001 to 49,000 with the later changes.

**A failed combination** keeps its runs, but `seal --runs` did not look for an expiry that had already decided. The fault check lost such a run within 90 ms of the seal.
Holding a pin, as `mark` does, would leave up to 4,096 pins that a reader cannot withdraw. The summary already stops every later expiry, so it serves as the intent,
and the seal only reads the other side's. A repeated seal also returned early if the first run had the summary, whether or not the others did.

## Two copies of a blob

The tests' wait for replication compared counts and sizes. Comparing the objects themselves timed out once. A store looks for missing blobs when a peer reports a link or
a blob, and missed those of a link that it was still applying; once caught up, it did not wait for that. The trace of that run was not kept, so this cause is
inferred, but a test that holds back the read of the link fails without the fix. The expiry test that once timed out had a second possible cause, a late part
of an abandoned upload that was kept for an hour. Since an upload always follows its link, the sweep now deletes such a part.

## An agent's streams in another's run

| Option | Result |
|---|---|
| Only the first agent may write a run | A run spans hosts by design, and its name travels in the environment |
| Turn an undecodable stream into a gap at sealing | A damaged body shows only at repacking, after the manifest is saved. An old reader would also seal a new agent's data as lost, for everyone |
| Separate scripts with one ID by certificate | Would split the scripts that run while a host's certificate is renamed. The ID is a 128-bit secret anyway |
| **Record the certificate of each script, and let a reader seal without it** | Chosen. It removes nothing, and the gap says what was omitted |

## Tombstones, still kept

Forgetting them after a horizon, with a refusal of older disks, is what bounds them elsewhere. Here a read finds a rewritten object by skipping removed generations, so
forgetting the tombstone of generation 0 would hide generation 1, and all three stores would have to forget together by their wall clocks. Sorted arrays would cut the
heap by about a third (estimated, not built), and bound nothing.

## Faults found by a second reading

Each had a failing test before its fix.

- Only `seal` with filter flags confirmed a failed combination against an expiry. Sealing it again by name, or with `--exclude-agent`, did not.
- `ConfirmKept` copied a summary that only one store had after it had looked for an expiry's intent. The summary is the intent of the seal, so it has to be saved first.
- Ending a pass of anti-entropy at the first object that does not fit kept a full store from copying the pins behind it. Intents now have a phase before the data.

## A tombstone on one store

`TestSimulation` failed once in the test suite, with seed 15: a confirmed pin lost to expiry. That seed had passed in every earlier run. A seed does not fix the order
of goroutines that one event wakes, and the race detector shuffles it: of eight processes that repeated the seed for a minute with `-race`, three failed, and neither of two without it.

Store B accepted the expiry's tombstone, and A and C refused it because the pin had arrived. The maintainer's listing included B, so the run looked empty, the expiry looked finished,
and its intent was withdrawn. The pin's last listing came from A and C, which showed the whole run and no intent. Then B's tombstone spread. The wrong assumption was that a verified
listing which lacks an object proves a *saved* removal. A second attempt to expire made the same mistake when it withdrew the first one's intent.

| Option | Result |
|---|---|
| Let a listing report the removals that only one store has | Not enough: the other store of the listing may never have had the object |
| Write the intent's whole tombstone before withdrawing it | Unsafe: a paused maintainer could remove a run whose expiry had given up, if the listing had only missed unsaved objects |
| Ask the stores which entries they have removed, save those on a quorum, and withdraw only if that covers the intent | Chosen. It only spreads tombstones that exist, as anti-entropy would |

The intent therefore lists exact keys, with their generations. `TestIntentOutlastsATombstoneThatOnlyOneStoreHas` fails on both paths without the change.
The cost: while the only store with the tombstone is down, the pin waits and then fails.

Later decisions on removal, which replace those on tombstones above, are in [removal](removal.md) and [retention](retention.md).
