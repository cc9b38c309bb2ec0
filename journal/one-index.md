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

## Measurements

Each is one run on four shared cores.

| Mixed run of 7 million accesses, built from an export | Whole-run build | 17 periods |
|---|---|---|
| Time, and core-seconds | 8.7 s, 28 | 13.9 s, 43 |
| Edges | 1,534,811 | 1,552,628 |
| Peak memory | 1,019 MB | 1,166 MB |

| `history` on 3.6 million accesses, warm | Before | Key index |
|---|---|---|
| A rare key | 1.73 s | 0.24 s |
| The hottest key | 1.69 s | 0.80 s |

`ordercheck -loads idle` gives the same table for its 25 recordings as before, since each is one period. With steps of 50 ms, a margin of 400 ms and periods of at least 1,000 events,
it finds 99.93% of the orderings in both cases, and no `proven` or `likely` edge is wrong. Wrong guesses go from 839 of 20,635 to 872 of 22,161.

The mixed run was followed to its end with six hosts at 44,000 accesses a second, which is all that four cores sustain. Its full rate of 190,000 is not measured.

| Follower, over 330 s and 14 million accesses | |
|---|---|
| CPU, including the pack and the secrets | 10.7 µs for each access, which would be two cores at the full rate |
| Peak memory | 1,078 MiB. The live heap was still growing toward the limits on kept keys |
| Saved state | 50 MB |
| Publishing the index of the tail | 0.4 s on free cores, and 1.6 to 3.5 s beside checkpoint jobs |

## Wrong guesses

- Requests were expected to be rare. Each checkpoint job of a worker made one, and `history` waited 90 s behind them. Periodic jobs now ask for the pack alone, and on a run of 240 s it waited 8 s.
- The index was expected to dominate the derived data. At 14.6 million accesses the segments had 263 MB, the pack 293 MiB and the index 97 MiB before compression. The pack is larger than the segments because
  those use the chained model, which is too slow to decode for a replay. A higher zstd level [gains at most 9%](segment-encoding.md), so derived data has not shrunk.
- The first states were encoded whole, compressed and kept in memory. With them the follower took 2.1 GiB for a live heap of 0.6 GiB.
- Spreading all windows over the groups looked free. It makes each large run depend on every group for a fast first command, so only the windows beyond 512 MiB of pack are spread.

## Not done

- An ended process still takes 1.8 kB in the follower, and the lists of blocks and sections grow with the run.
- After a failure each worker asks for a recording of its own, and a command waits behind those.
- A batch build runs its periods one after the other.
- `ls` does not count the blocks of large files. Segment headers have their hashes but not their sizes, and runs share them.
