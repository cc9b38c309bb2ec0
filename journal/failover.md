# Failover: any object may be in any group

## The problem

With one of two groups down, 5 of 12 new scripts were refused, and none of the others could be replayed. Each stream had exactly one group, and each listing failed unless all groups answered.
A second group therefore doubled the capacity and halved the availability.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Assign runs to groups by consensus | Needs a majority of groups, which a fleet of two lacks exactly when it matters |
| Write each stream to two groups | Six copies of everything |
| Continue a stream's hash chain in the next group | The first group may have saved more than it confirmed, so the chain could fork |
| **A new stream in the next healthy group, with all that is not saved** | Chosen |

An agent's restart already produced overlapping streams, and sealing already chose one supplier for each event. So failover needed no new format, and the placement became a preference that readers do not rely on.
[Store internals](../docs/internals/stores.md#placement-and-failover) has the timeouts.

## What a reader may say while a group is absent

Marking every run as unverified is safe, but then nothing can be replayed during an outage, which is when it is needed. A run is therefore sealed as usual unless something in the
reachable groups refers to a part that they lack: a witness, a link, an earlier manifest or missing events. Nothing is removed on such a listing, since a pin may be in the absent group.

That left the hole in [Noticing that a run has lost scripts](lost-groups.md): a script wholly in the lost group, whose run name is used again.

| Option | Result |
|---|---|
| Save registrations in a second group | Every run then has a part in two groups, which undoes [per-group maintenance](fleet-scale.md) |
| Wait for a witness before the start | A start needs two groups |
| **The agent saves a witness of its registration stream in a second group, after the start, for named runs only** | Chosen. A generated name is never used again, so it needs none |

Until a second group has it, the witness is a file in the agent's spool. A script can then vanish only with every machine that has known of it.

## Removing a group

The list of groups only grows, so removal is two more flags that are never cleared, `draining` and `removed`, and still needs no consensus. Objects keep their keys when they are copied, so recording IDs do not change.
The command copies, not the stores: an administrator's certificate may already write every kind of object, and a store's may not write another group's streams.

## Starting before a quorum has confirmed

With one store in each site, the second confirmation costs the round trip to the nearest other site. A start took 42 ms.

| Option | Why not |
|---|---|
| Start at once, and sync a marker on the host | The marker is lost with the host, and the script with it |
| Save a session for each host in advance; an unclosed one means "scripts may be missing" | Every lost host would put a doubt on every run |
| **Start once the near store has synced the registration** | Chosen, for generated run names. 9 ms |

To hide such a script, the host and that store's disk must both be lost within one round trip, and the whole run is then absent, not shown as complete. A script of a named run waits for the quorum, since
the other scripts would look complete without it. If registrations stop reaching a quorum, later starts wait again.

## Wrong guesses

The simulation passed, and `faultcheck` still counted one refusal. New streams avoid a group for 10 s after it has stalled, and that also ruled it out as the target of a failover
when the other group failed next. Only a stall in the last 1.6 s now does.

That fix let a stream move back and forth without end when the disks of all groups were slow. The simulation has dead stores, but no slow ones. A group that still answers is therefore held to the 10 s again.
