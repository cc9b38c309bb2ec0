# One index, in periods, with saved state and a key index

**Problem.** The index had two algorithms. Periods had to give the result of the whole-run build, and gave up under eight conditions, one of which was an idle undecoded connection.
The mixed run met several, so each command on it indexed the whole run. A lost follower started again from the first event, and `history` decoded every request.

## Periods are the definition

The whole-run build is deleted, and a short run is one period. What must hold: a followed index equals a later build, no recorded edge is lost, and no confident edge is wrong.
[Following a run](../docs/internals/periods.md) describes the result.

| Obstacle | Rejected | Chosen |
|---|---|---|
| A request that outlasts its period | Waiting, which may never end. An edge in a later period cannot be enforced | Each period closes copies of the decoders |
| Late evidence | Inferring earlier periods again needs their operations, and changes published bytes | An amendment that lowers grades when an edge is read |
| A history that never settles (SQL, queues, undecoded peers) | Spilling it, since each period would load it again | Fixed limits. A boundary implies the edges from what is dropped |
| A connection that a child starts to use | Building again from its first use | It counts as shared from the child's first use |
| An edge that leads backward | Inferring the period again for each candidate boundary | Edges near the boundary are set aside, and the boundary is chosen afterwards |

## Saving decoders

[The first design](following.md) rejected this, because a dozen decoders would each need a format. They do not: `base/snapshot` encodes any graph of plain data by reflection,
and a hash of the types replaces versioning, since all such state can be computed again. One codec gives the copies for open requests, the resume points and the follower's state.
Callbacks are attached again after decoding. SSH, HTTP/2 and TLS decryption hold library state that it cannot save, so those processes are decoded from an earlier point.

Also rejected: storing the decoded requests (a second copy of the payloads), a journal of session commands for each protocol (a format for each decoder again), and a standby follower (twice the CPU).
