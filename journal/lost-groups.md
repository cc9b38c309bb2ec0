# Noticing that a run has lost scripts

## Problem

In a fleet of two groups, 80 failed runs had two scripts each. One group was rebuilt from empty disks, and some runs then had one script, no gap and the state `succeeded`.
A script has two streams, for its registration and for its events, and each went to the group that its random name selected. The only witness of a loss was an earlier summary with more segments.
That is absent if the run was not sealed or if its own group is the lost one, and it stops counting once the run has grown again.

## Options

| Option | Result |
|---|---|
| All streams of a run in one group | Nothing is partly lost, but one group has to take all events of a large run |
| Each agent saves a witness of each stream in a second group | One more write and object for each start, and a start then needs two groups |
| Remember when a group was rebuilt, and doubt every older run | Marks intact runs too, and needs an identity for a group that outlives its disks |
| Take each link of an absent stream as a loss | A wrong guess. An agent saves a link before the first segment, and continues in a new stream after a restart, so this marks runs that lack nothing |
| **Save registrations in the group that has the run's links, and count the links** | Chosen. No new write |

Only the last was built. If another group is lost, each registration survives, and its script gets a gap. If that group is lost, the surviving events name blobs for which no link exists.
The size of a link gives its number of hashes, so the listing suffices to see that. For runs of earlier agents, the witnesses are the longest manifest and the links of an agent without any stream.

A run with such a gap is `lost`. At first it also selected neighbors like any failure. A cron name has no failed start to anchor that period, so it retained every start of 64 other names, without end.
It now only keeps the holds that it has. Starts after the loss expire as usual, or each cron name would grow for ever.

A script can still be entirely in its run's group. If the name was then used again, the later scripts looked like a complete run that had passed. The stores therefore do save a witness in a second group,
but only for a sealed run that has not passed, which is 1 in 2,000, and only one for each group that has a failed script.

## Limits

That left no trace of a script that had passed or was not yet sealed, so [each start now has a witness](bugs/lost-group-leaves-no-gap.md).
