# Replay from a cut before the failure

## Problem

Ten scripts of a one-hour run compute for over a minute. No engine replays that in 3 s, so the replay has to start near the failure, and somebody else has to verify the rest.

## A cut need not be consistent

What a process computes depends only on its own log. Each script can therefore reach the cut alone and without gates, from its start or from any earlier checkpoint.
The cut is one instant of the common clock. If clock errors let an edge lead backward across it, the script at its end waits before its first event.

| Option | Result |
|---|---|
| Start every script exactly at a stored checkpoint | The output and the gates would depend on what a worker happened to save |
| Checkpoint at the cut, and start a second session | Costs a save and a restore, and some states cannot be saved |
| **Run to the cut without gates, and switch in place** | Chosen. A checkpoint changes only the time: with and without checkpoints, the traces of ten scripts had the same 19,485 lines. A failed restore is repeated without them |

## Who saves them

Stores run no recorded code, so workers do. A local cluster has none, and one of its stores starts the same child process. Workers do not know each other:
they take scripts in random order and skip what is listed. A duplicate costs time, and nothing else.

The first script that a user needs is the one that failed, so urgent jobs have a lane of their own. Periodic checkpoints bound what is left to replay after a failure.
They first began after 5 s of replay, which alone exceeds the target; now after 1.5 s.

## Finding the cause

The cut precedes the steps that `why` finds without experiments. `why` widens its search until a cause is confirmed, which without experiments is never, so this took 9 core-seconds
for each failure and grew with the run. It now ends at the first conflict that is consistent with the recording, in 1.1 s with an empty cache. The worker saves the time, so that all replays have the same cut.

## Size

| Python with psycopg2, requests and redis-py | MB |
|---|---|
| All memory, compressed | 17.3 |
| Mapped files by their hashes | 5.4 |
| A later one, as the XOR with the first | 0.12 |

A delta always refers to a complete checkpoint, never to another delta, so a restore reads two objects and thinning needs no rewrite.

## Expiry before a checkpoint: still not built

[The earlier design](checkpoints.md#expiry-of-a-running-script-designed-not-built) stands. A worker's checkpoint cannot justify a deletion, since an upgrade voids it. One that the agent takes of an idle process can, and the agent can already continue in a new stream. Two more obstacles appeared.

- **The remaining events would lose their meaning.** A daemon opens its connections once. The peer of a descriptor, the stream offsets, the prepared statements and the TLS keys are all in the first events.
  Without them its recent requests have no edges, and it is missing from causal sets. The index's resume points have that state, but they are derived, and depend on the release.
- **A hold keeps a whole start.** A busy worker is soon in some failure's causal set. Holds would need to keep single streams, and a hole between two streams would have to be told from a loss.

Recording each day as a new script would reuse the expiry of repeated starts unchanged. It has the first obstacle from the first day on.
