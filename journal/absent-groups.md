# Reading and saving while a group is down

With one of two groups down, new scripts were recorded, but none of 12 could be replayed: every listing needed all groups. Scripts that were running saved nothing until the group was back.

## What a reader may say

| Option | Why not |
|---|---|
| Seal as usual unless a reachable group refers to a missing part, as 37dadcc8 did | A script whose group failed between its registration and its witness leaves no such evidence, so a run without it would be saved as complete |
| Let every client go on without a group | Safe only if each of some forty callers checks that its listing is verified |
| **Only commands that read go on, and their recordings have an `unverified` gap** | Chosen |

Stores, agents and the commands that change anything fail as before. Each script that is whole replays in full. The price is that `replay` without `-p` exits with 3 during the outage, `ls` shows most runs as `unknown`,
and the recording is not saved, so workers and other engineers cannot open it by its ID.

Events that no reachable stream has were a `data_loss` gap with a cautious detail. They are now `unverified`, and count as a gap for inference. The first version took the state from a script's tail gap, and so
still called them lost if the script's end was reachable. An `unverified` tail still lowers no grade of an inferred edge.

A frozen group cost each listing its whole timeout. A status request now decides within 3.3 s, once for a command.

## Running scripts

A stream of events moves as one of registrations already did: a new stream in another group repeats what is not saved, and sealing removes the overlap. The upload of a link had to be canceled too.
The spooled witnesses of 37dadcc8 were not ported, since an agent already retries a witness, and the stores save any that it has not.

## Results

Two groups, four agents, 10 starts/s and eight running scripts at 4,300 accesses/s in all, on three cores over loopback. One execution each. The earlier figures are from a heavier load on eight cores.

| Second group | Scripts recorded and replayed during the outage | Each replay | Save p99 | Before | Runs with a gap afterwards |
|---|---|---|---|---|---|
| Killed for 20 s | 12 of 12 | 1 s | 0.75 s | over 10 s | 0 of 328 |
| Paused for 35 s | 12 of 12 | 4 s | 1.5 s | over 10 s | 0 of 478 |

Afterwards 88 of 88 sampled replays had the recorded output.
