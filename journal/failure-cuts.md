# Replay from a cut before the failure, and trailing replays

**Problem.** Ten scripts of a one-hour run compute for half a minute. No engine replays that in 3 s, so the replay has to start near the failure, and somebody else has to verify the rest.
A first design (commit 37dadcc8) took 8 to 43 s: no checkpoint existed yet, the command waited for the index, and it searched for the cause first.

## A cut need not be consistent

What a process computes depends only on its own log. Each script can therefore reach the cut alone and without gates, from its start or from any earlier checkpoint.
The cut is one instant of the common clock. If clock errors let an edge lead backward across it, the script at its end waits before its first event.

| Option | Result |
|---|---|
| Start every script exactly at a stored checkpoint | The output and the gates would depend on what a worker happened to save |
| Checkpoint at the cut, and start a second session | Costs a save and a restore, and some states cannot be saved |
| Gates before the cut, with running ahead | Reads the whole order log, for an order that nobody can observe |
| **Run to the cut without gates, and switch in place** | Chosen. A checkpoint changes only the time, so a replay that fails before the cut can be repeated without them |

The price: of two divergences before the cut, the one that is reported need not be the causally first.

## Where the cut lies

The first design put it before the cause that `why` found, which took 1 to 15 s. Now it follows from the failed script's last calls alone: 10 s before its end, or before the call in which it was then waiting.
A cause that is older is not shown, and `--from failure-5m` moves the cut. The replay stops a second after the last selected failure. With the minute of the first design, it would replay seven times as much.

## Measurements

@TABLE@

## Trailing replays

The first design saved checkpoints mostly after a failure, in an urgent job, and a command that came 10 s later found none. Now there is one kind of job, which runs before any failure.

| Question | Rejected | Chosen |
|---|---|---|
| Which runs | Scanning the segment headers of every run, on every worker | The sizes of the streams in a listing. A run is opened, and so sealed, only if one has grown by 64 KiB |
| How many to keep | Thinning them by age, which removes those near a failure while the run goes on | All. One is saved for each 0.75 s of estimated replay, so their size grows with the events. A budget bounds it, and a full store evicts them |
| Which worker | A lease in the run, which is one more object for each job, and needs removal | Whoever is due first. The others see its checkpoints and wait |
| Where a halt is reported | `doctor` asks the workers, whose addresses it does not know | A note among the run's checkpoints, which also keeps the job from repeating the attempt each minute |

Workers had no right to write. They may now save seals and checkpoints, as a reader may, but no pins, marks or holds.

**What failed.** In the first mixed run, on saturated cores, the first job showed no checkpoint for over a minute, so all three workers started one. They saved 87 checkpoints of about 50 scripts, which used up the budget.
Each then took every new checkpoint for its own, and none ever stopped. A node now counts what it has saved, takes scripts of similar length in random order, and lists the checkpoints again before each.

The first budget was half of the run's segments, or 256 MiB. A quarter of an hour into the typical run it covered 111 scripts and left out 213. By the end it would have covered them all,
so it saved no space and only delayed them. The least budget is now 2 GiB.

## Not done

- The estimate counts accesses and processes. A script that computes much between few calls gets no checkpoint.
- Each job seals the run, and those recordings stay as long as it does.
- A job fetches the libraries again, since its cache is deleted after it.
- The plan of the tail starts at the cut, and could overlap the part before it.
- Checkpoints of a run that has passed stay until it expires.
