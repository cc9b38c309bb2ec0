# The list of groups as replicated state

## The problem

In 0.1.0 each node took the groups from its own file, and "verified" meant only that the groups in that file had answered. Two independent checks showed the result.
Following the manual's "Add capacity", which restarted no existing store, deleted 11 of 16 pinned or marked runs: the pins went to the new group, and the
old stores expired the runs without asking it. A reader whose file lacked a group sealed runs with half of their scripts and no gap.

The existing test of an added group gave the new file to the one client that read, so it could not see either.

## Options

None of the rejected options was built, so there are no measurements of them.

| Option | Why not |
|---|---|
| A version number in the file, and stores refuse a lower one | Files that are edited by hand have no reliable version, and 500 hosts would stop recording until each has the new file |
| Consensus on numbered configurations | A second replication protocol, with its own recovery from a wiped disk, for a set that only grows |
| Keep pins and marks in the first group | Streams are in every group, so a stale reader or expiry would still miss the failing script |
| Save the list as a record of a reserved run | Old stores would accept it without acting on it, so a new group would join while they still expire from a partial view |
| **A grow-only set, saved as objects of a new kind in every group** | Chosen |

Quorum writes, catch-up and scrubbing replicate the set without new code, and the proof that a verified listing includes everything saved covers it too.
Old stores refuse the new kind, so a join waits until two stores of each group are upgraded. [The group list](../docs/internals/group-list.md) has the protocol.

## Decisions within it

- **The new stores do the joining, not the command.** The old manual has to be safe, and it runs no command. The command then has no state of its own, and so no crash point.
- **The store refuses early data, not the client.** A check in the client would not stop a 0.1.0 agent, and opening a stream does no I/O.
- **A group is identified by its stores.** With the name as the identity, two administrators who both add "group2" would conflict, and a union cannot resolve that.
- **The list travels in each listing.** A separate request before a deletion would leave a window between the two, and cost every command a round trip.
- **A group that is only in a store's file is asked, but never saved.** It may be a 0.1.0 group with data, or a typing mistake, and nothing tells them apart while it is unreachable.
  The price is that one store's wrong file fails the listings that it answers, with a message that names it. Saving such a group would make the mistake permanent.
- **Old readers are refused once a group has joined,** even those whose file is right. Their requests do not say which groups they know.

## What else depended on the list

- `IsStreamRemoved` asked only the group that the stream would be written to now. After a join, an old spool file could have revived a removed run. It now asks every group.
- A new group had none of the earlier revocations, and accepted revoked certificates. It copies them before it becomes active.
- A node that has learned a group has no file in which to change an address, so each store publishes its own.
- Not fixed: a refusal's stream has a fixed name, so that its tombstone stops a second copy. If an agent dies between saving a refusal and deleting its file, the run is removed, and a group
  joins before the agent returns, the copy can go to the new group. The run then reappears with only that `refused` gap. Closing this needs a check of all groups before each refusal is saved.

## Wrong guesses

- The first version passed both reproducers and 12 schedules, and failed at seed 114. One store of a new group, whose files all lacked the first group, had received the list. Its own fetch was answered by its two peers,
  which had not, so it made its group active in a list of one. A pass now stops unless the answers include all that its store holds.
- Two mutants, "active first" and "peers' files ignored", survived 60 schedules while the simulation checked only listings: the window between two saves is too short for a write and a listing to fall into it.
  A check after every step, that no group is in use before the first has saved it, finds both in the first schedule.
- The mutant of the seed 114 fix survived 300 schedules, until the workload gained an `add-group` that dies after one write.

## Mutants

Each is one edit, applied with `go test -overlay`, against `TestGroupSimulation` with up to 400 schedules on four workers. A seed repeats a schedule only closely. CI runs seeds 1 to 4.

| Mutant | Failing seed | Failure |
|---|---|---|
| No request follows the reported groups | 1 | A stream is missing |
| Only listings of runs do not follow them | 1 | A stream is missing |
| A listing skips an unreachable group | 1 | A stream is missing |
| Reads do not follow the reported groups | 1 | A blob is reported absent |
| An empty store accepts data before the join | 1 | In use before it is saved |
| The writer's group count is ignored | 2 | In use before it is saved |
| Peers' files ignored | 1 | In use before it is saved |
| Active first, without the earlier save | 1 | In use before it is saved |
| Old clients are not refused | 1 | In use before that is saved |
| Groups in the stores' files are ignored | 1 | In use before it is saved |
| A pass ignores its store's own list | 82 | In use before it is saved |
| A group that does not answer is saved | 9 | The mistake is permanent |
| The last list replaces the union | 85 | A moved address is lost |
| Catch-up skips the lists | 133 | An old client misses a pin or mark |
| Revocations are not copied | 1 | A new store lacks one |
| Learned addresses never change | 1 | The agent keeps the old ones |
| Agents do not learn from their probes | 1 | The agent uses one group |
| `IsStreamRemoved` asks one group | 19 | A removed stream is not reported |

Two more survived 60 schedules, because the simulation neither damages files nor has old stores list their peers. A deterministic test fails for each:
`TestStoreWithADamagedListDoesNotAnswer` if an unreadable list is ignored, and `TestStoreOfAnUnknownOldGroupFailsListings` if old stores are not reported.

Without a mutant, 2,000 schedules pass (seeds 1 to 1,000 and 5,001 to 6,000). One takes about 0.6 s, and 6 s with the race detector.

## With real processes

All on one machine. The mixed-version rows use the released 0.1.0 binary, and replay every run at the end.

| Scenario | Result |
|---|---|
| The old "Add capacity", with and without a restart of the old stores | 0 of 16 pinned or marked runs deleted, 0 of 24 failed runs changed |
| A reader whose file lacks a group | 0 of 60 runs sealed in part or listed as succeeded |
| Rolling upgrade of one group; of two, in both orders. Old and new readers list after each restart | 27, 36 and 36 runs, all whole |
| New stores join a 0.1.0 group with stale files | They wait until two old stores are upgraded. 24 runs whole after twice the retention. The old reader warns that its listing may be incomplete |
| Upgrade of a first group whose files never got the second, which is still 0.1.0 | A stale reader fails and names the unknown store, until that is upgraded. 12 runs whole |
| The first group's stores are wiped in turn and keep stale files, then the second group is down for twice the retention | Listings fail meanwhile. 16 runs whole |
| 120 `add-group` commands killed after 0 to 117 ms, then four at once for two groups, while two hosts record | Joined 0.8 s after the stores started. No script refused, 41 kept runs whole, all 14 passing runs expired |
| 30 restarts in random order with random stale and reordered files and some wipes, three seeds | 160 kept runs whole, all 61 passing runs expired. 56 runs had a script refused; in the cases read, an agent was restarting or its file listed a group that was not running |

One window remains in the fifth scenario. A store of the first group learns of the old group only when that lists it, which it does every 5 s, and forgets it at a restart.
Until then it behaves as 0.1.0 did. The upgrade procedure therefore starts with a check of the stores' files.
