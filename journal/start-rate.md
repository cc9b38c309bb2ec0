# Starts per second

**Problem.** One group was projected to take 350 bash starts a second, and the target is 500 Python starts. Nothing had been measured with Python starts, across sites, with expiry.

`experiments/startload` records one real start of 363 blobs and 97 kB, and saves copies of it as agents would. `sites.sh` puts the stores 30, 60 and 80 ms apart. All stores, the proxies and the load shared 4 cores of a busy machine,
so the load is a burst of 15 s, and the figure is CPU time until all runs have expired, with a retention of 40 s. That includes about 2 ms of idle time. Each row is one execution, and changes were measured in these sets only.

| One store, for each start | Its process, ms | Summarizer, ms | Written, kB | Requests |
|---|---|---|---|---|
| Before, at 100/s | 24.5 | 5.5 | 329 | 64 |
| The first six changes below, at 150/s | 11.9 | 2.1 | 241 | 37 |
| The next three too | 10.8 | 1.7 | 239 | 36 |
| With the fixes of the next section, and links that differ | 10.3 | 2.1 | 230 | |

The least work is to receive, hash and twice write 97 kB, and to decode a third of the starts: about 2.5 ms. Saving alone takes 2.1 to 2.9 ms.

| Change | What the profile had shown |
|---|---|
| A run with a generated name is sealed at the first look, whose check of the code counts for the next | Three looks by three stores, and a scan by each |
| One store looks at it when it is due. The one that approves asks for its age then | Ten requests for ages on each store |
| Calls of `SelectRemoved` share requests | 14.5 on each store, now 0.3 |
| Decoded summaries and index blocks are cached, and the heap grows by 128 MiB | 5%, 6% and 9% |
| A short stream goes from memory to a bundle | Creating and deleting its file, 7% |
| A store reads from itself first, and lists many runs on two stores | The summarizer read from other sites, four runs at a time, and fell behind at 100/s |
| A busy journal syncs every 4 ms at most | 5% |
| A store calls itself without a connection | Not separable from noise |
| The summarizer skips the checks of Python's imports | 23% of its time |

The profile is now flat: no function has over 6%.

## What separate machines showed

With 510 agents and real starts at 375/s, **all three stores ran out of 16 GB after 260 s,** no run expired, and the index of the starts never advanced. No test on one machine had shown it.
The stores wrote only their journal for the first 40 s, and the checkpoint was absent from the profile, so it was waiting. This is the explanation from the code, and no trace confirms it:

| Cause | Fix |
|---|---|
| One goroutine took the store's mutex five times for each object, and each link took it once for each hash. After every wait it queued behind 9,000 goroutines | Batches of 128 under one lock, 64 goroutines for the other steps, and two locks for a link |
| Copies had equal links, which the index counts once. Real ones differ, and cost 360 reads and writes of the index | The counts change in memory. The load's links now differ |
| A stream that grew during a checkpoint got a file and a sync | Its archived part suffices, since the rest is in the next journal file |
| A written buffer kept its memory until the next checkpoint | It is freed |
| Nothing bounded the backlog | From 65,536 new objects a store refuses new streams, which agents spool |
| Once a store's summarizer was 2 s behind, the other two decoded its runs too | They wait for up to 30 s. It reads 32 small runs at once |

On one machine at 250/s a checkpoint of 16,000 objects then took 3 to 4 s with all cores busy, where it had taken up to 7.5 s at 300/s, and a store stayed under 1 GB.
Reading 32 runs at once made each seem slow, so it rested for a minute, and expiry with it. A tiny run's duration is now capped.

## Four groups

All of a generated run is now in one group, which also maintains it. Reads first still went to the group of the stream's hash, and asked up to nine stores in vain: the summarizer took 9.6 ms, and 3.3 since.
With twelve stores on the 4 cores, a store spent 29 ms on each start of its own group, of which about 8 are idle time. **That is twice the cost in one group, so four groups would take twice the starts, not three times** (an estimate).
Every store still lists and indexes every run of the fleet, about three times and in each slow scan. Ending that needs each group to rank a failure's neighbors among its own runs, and `ls` to merge their pages.

## Bytes

A start still stores what [it did](templates.md). Saving no manifest for a run that has passed would remove 27 of the 97 kB. It was not built: the ID that `ls` shows must open in later releases, which may derive other bytes.
