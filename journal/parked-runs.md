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

MEASUREMENTS
