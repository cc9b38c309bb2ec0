# Retention: what is kept, and in which units

## Problem

Scripts are separate runs by default, so the passing script that caused a failure was gone after 72 hours. In the other direction, a failed combination kept its runs after `rm`,
one `concurrent_threads` gap kept every passing Java run, and a name that cron reuses never expired and grew quadratically.

## The other side of a race

| Option | Result |
|---|---|
| Seal a combination for each failure | A manifest of the neighbors in each of them, which has to be found and removed again. A failure that comes later than its neighbor's seal needs it anyway |
| A record in each neighbor that names the failed run | Needs a writer that cannot be late, and a cleanup |
| **Compute it from the listing at each pass** | Chosen. Nothing is saved, so `rm` releases at once, and each store decides by itself. It could not keep a promise, and [holds](related-runs.md) were added |

Without a bound, one failure on the shared database keeps everything that ran with it: up to 3,000 runs for 1 failure in 2,000, which is all of them. The bound is 64, first by the
rarity of the shared peer and then by the distance from the failure's end. The number is a judgment, not a measurement. DNS and libc's sockets are no peers, or any two scripts would share one.
A running run keeps its neighbors too, since it may fail after they are due. If a host's clock is more than a minute from the stores', both its own and the corrected interval count:
a late upload after an outage looks the same as a slow clock.

A script that accepts a connection has its own address as a peer, so a server and its client find each other.

Races on files and datagrams were at first not found, because segment headers listed only peers. Counting the host as a peer would find them, but every failure on a busy host would then keep 64 unrelated runs.
Reading the bodies of every run that overlaps a failure costs a decode on two stores. Headers now list 8 bytes for each file and bound port, disguised as a socket address so that release 0.1.0 skips them.
Device and inode were the first idea for a file's name, but a failed `open`, a `rename` and NFS have none that match. The last two components of the path do, and a false match only keeps a run.

A review found four ways to lose a neighbor, each confirmed by a test. A summary holds only the last 16 failed or running starts, so the 17th released the neighbors of the first; the stores
now read the manifest. All failures of a reused name shared one bound of 64. A reused name ranked by its last start, days from the failure, and so came last; such names now have a bound
of their own. And a manifest that could not be read left the failed run with its first 64 peers for good. That is now retried, and delays all expiry by at most an hour: without
that limit, one damaged run would fill the disks.

A combination with a failed or lost script keeps its runs for as long as one of them is failed. Releasing them when any member goes was simpler, but then removing one innocent member releases the culprit.

## Which gaps keep a run

A gap keeps a run if it can hide a failure or shows a loss of saved data. `overflow` is the doubtful case, since events are missing. The exit status is still known, and a burst
that overflows rings is just when the stores cannot afford to keep every run, so it does not.

## A name that cron reuses

Each seal wrote a manifest of all starts so far. These are the bytes on one store after `record --run cron -- /bin/true` and `seal cron` in a loop, 25 s after the last start (one run each):

| Starts | Release 0.1.0 | Its segments | Now | Its segments |
|---|---|---|---|---|
| 150 | 13.0 MB | 0.8 MB | 5.2 MB | 1.0 MB |
| 300 | 43.3 MB | 1.6 MB | 8.2 MB | 2.0 MB |

About 2.2 MB of each figure is code. Without it, doubling the starts multiplies the old size by 3.8 and the new one by 2.0.

| Option | Result |
|---|---|
| Give each start a run of its own in `record` | A name is how scripts on many hosts join one run, and an agent cannot read to tell the two uses apart |
| Delete superseded manifests | Linear, but an ID that `seal` printed stops working |
| Recompute an old manifest from the streams, cut by time | Fails for several hosts, and whenever a release changes sealing |
| Deduplicate chunks of the JSON | Streams have random names and spans refer to them by index, so every start changes the whole text (not measured) |
| **Replace it by a verified structural difference from the next one** | Chosen. Every ID still opens: four of the 300 took 0.41 s together with an empty cache, against 0.20 s |

Expiry works on starts, the connected components of streams and scripts, because a stream cannot be cut. Links had random names, so they now carry their stream's. An agent kept a run's streams for 3 s
after each use, so a name that was used every second had one stream for ever. Closing idle streams in the periodic cleanup was not enough, since a script was often present just then: 15 starts
shared a stream. They are now also replaced when the next script arrives.

Links of release 0.1.0 have no label, and at first went as soon as every remaining start had a labeled one. That deleted the code of a start which spanned its agent's upgrade and so had
both kinds. An unlabeled link now stays while a remaining start uses one of its blobs and has no link of its own for it.

The hard part is to tell cron from a job of many steps whose last step fails. Names alone would delete the early devices of a loop over `push.py DEVICE`, and command lines alone would never
expire a job with a date argument. A start of a failed run therefore expires only if it repeats another, where the command line counts unless the name has been in use for longer than the retention period.

A pin used to stop all expiry of its name, since any expiry changes the IDs of a run's recordings. A pin now lists the streams that it keeps, the recordings of only those streams stay, and no
delta leads from one of them to a later one. Going by the pin's age would have needed no data, but a catch-up resets ages.
