# The bytes that a kept run takes

## Problem

The mixed run at full size (172 million accesses, `--duration 1500 --rate 100`) took 30.6 GB on its six stores. The target is 12 GB.
Release 0.2.0 took 22 GB for a run of 181 million, on which its follower gave up and no failure was checkpointed.

| Objects | One copy |
|---|---|
| Segments | 3.24 GB |
| Windows of the pack | 4.17 GB |
| Windows of the index | 1.33 GB |
| First checkpoints of 440 scripts | 1.61 GB |
| 727 later checkpoints | 0.04 GB |

Three copies of the segments are 9.7 GB, which leaves 0.8 GB for each copy of everything else.

## Options

| Option | Result |
|---|---|
| Compress the pack harder | The guess was that the fast matcher of the segments wastes a third. On every 101st block (35.6 MB), zstd's levels default, better and best gave +3%, -2% and -7%, in 1.2, 1.8 and 5.1 s. Rejected |
| One copy of the derived objects | 16.9 GB, computed. The loss of any store would make every command rebuild the pack, just when engineers need it. Not built |
| Delete the segments once the pack has their events | The pack is unverified derived data, and a recording's ID is the hash of its segments. It needs a new stored format. Not built |
| Remove the windows of an old run | 14.7 GB from then on, computed from the table. Chosen |
| Remove its checkpoints too | 9.7 GB. Users can save checkpoints themselves, so they stay |

## Decision

A failed run is kept for good, but is debugged in its first days. The stores therefore remove its windows 30 days after its last append, unless it is pinned.
Readers already rebuild a missing window: on a mixed run of 460,000 accesses, `why`, `history`, `races`, `edges`, `logs` and `replay --from failure` printed the same with and without windows.

The target is still missed, and in the first 30 days the run costs more than it did in release 0.2.0.
