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

Ten scripts with 0.68 million accesses and 652 processes, of a mixed run with 5.4 million (`--hosts 3 --duration 175 --speedup 6 --rate 25 --tail 25`), on 4 cores that also ran the stores, through 2 ms and 200 MB/s.

| Command, with an empty cache | Wall time, s | Core-seconds | Received, MB |
|---|---|---|---|
| From the start; three executions | 7.1 (6.9–7.3) | 24 | 112 |
| `--from failure`, with a checkpoint of each; three executions, alternating with those | 2.4 (2.2–2.7) | 5 | 99 |
| `--from failure` 10 s after it, with checkpoints of three, while the run saturated the cores | 20.0, and then 6.9 | 16, 10 | 118, 98 |

Of the 2.2 s, opening and restoring take 0.5, the part before the cut about 0.7, and the 11 s after it 0.9. That run is compressed six times, so those are a minute's accesses.
With and without checkpoints the output was the same, and the trace had the same 63,236 lines. `checktrace -from` found no violation in either. File references, deltas, parallel restore and the plan of the tail were not timed alone here;
a prototype gave 5.8 s without them, 4.8 with references, 5.3 with parallel restore, 3.4 with the tail, and 2.0 with all three. A Python script's first checkpoint has 5.4 MB, and each later one 0.1 MB.

Twenty minutes into the typical run on separate machines, `--from failure` took 9.6 s and **missed** its 3 s: 4.3 s to open the run, 1.3 s for the index, and 3.5 s to replay, since the first budget had left nine of the ten without a checkpoint.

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

## Several workers on one run

In the burst on separate machines, one of three workers trailed all 400 scripts, and its first pass ended 173 s behind. The rule above sends every other worker away, so more workers never helped.

| Question | Rejected | Chosen |
|---|---|---|
| Which worker has a script | A lease for each, which is 3,000 objects to renew | Rendezvous hashing over the stores' registry of workers. A lost worker moves only its own scripts, and an overlap costs only time |
| How many workers open a run | All, which multiplies the cost of a fleet of small long runs | As many as it has streams, or one for each 64 MiB |
| Their recordings | A seal for each worker and minute, each of which the follower must pack | The latest one, if it is under 30 s old |
| A job that is far behind | One checkpoint at its end | One for each 3 s of replay, so that a successor loses little and a [replay can be divided](pieces.md) |

**A job that hangs** kept its scripts for as long as its worker announced itself. A job now ends after ten minutes, and has failed then only if it has saved nothing. A timeout that always fails
would make overloaded workers hand their scripts to each other. The worker kills a job a minute later, and after a timeout leaves its share at once. Only that second part has a test, with a simulated clock.

## Not done

- The estimate counts accesses and processes. A script that computes much between few calls gets no checkpoint.
- Each job seals the run, and those recordings stay as long as it does.
- A job fetches the libraries again, since its cache is deleted after it.
- The plan of the tail starts at the cut, and could overlap the part before it.
- Checkpoints of a run that has passed stay until it expires.
