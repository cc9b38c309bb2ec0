# A backlog waits on the disk

A start in an outage kept its run: two streams with a goroutine each, their writers and its registration, about 20 kB. The limit of 32,768 starts thus needed 650 MB, against a memory limit of 200 MiB, above which the collector runs continuously.

## Options

| Option | Result |
|---|---|
| No memory limit | An independent test measured 0.2 cores after 12,000 starts. The memory still grows, and each pass visits every run |
| End the goroutines and keep the objects | Not built. The writers, the registration and the list of blobs of a Python start were estimated at 5 kB or more |
| Forget the run, and recover the spool when the stores return | Not built. All starts of a name would share one stream, and a flush could not tell what is unsaved |
| Keep the names of the files, and open new streams later | **Kept.** It is what a restart does, for one run |

The first idea was to park only the runs that start while the stores are down. Full and slow stores answer their probes, so their backlog would have stayed in memory. Every run that has ended and is wholly spooled therefore needs a slot.

A run that loses its slot repeats its upload. With a fixed timeout, a large segment would never cross a slow link, so the timeout doubles each time.

## Measurements

One agent and three stores shared 4 cores of a busy machine. Each start was `/bin/false` in a run of its own, and each figure is one execution. The cores are the agent's, while no script ran.

| Load | Before | After |
|---|---|---|
| 12,000 starts without stores | 1.7 to 2.5 cores | 0.01 cores, 118 MiB, 23 goroutines |
| 32,768 starts and 9,232 refusals without stores | | 0.012 cores, 183 MiB with a heap of 55 MiB, 25 goroutines |
| The same after a restart, which took 0.5 s | | 0.018 cores, 195 MiB |
| 6,000 starts into full stores | 155 MiB after 3,000 | 0.010 cores, 91 MiB, 43 goroutines |

After the full stores got room, the spool was empty in 4 s, and all 6,000 runs were listed as failed.
The largest backlog took 131 s, which **misses** the promised 2 minutes; the stores had the processors. Its listing was stopped after 200 s with 25,425 of 42,000 rows, all of them right, so the rest was not checked.
