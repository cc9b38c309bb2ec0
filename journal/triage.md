# Grouping and reporting failures

In a trial with 33 cron scripts, 2 new errors sat among 52 timeouts of the same script, and nothing reported either.

## Who reads a failure

| Option | Result |
|---|---|
| The agent keeps the tail of each script's output | Rejected on paper. It costs every passing script, and the agent does not know the recording's secrets, so it could not mask the message |
| The seal puts the message into the summary | Rejected on paper. A seal reads only segment headers, and a failure in a run that goes on has no seal |
| Each `failures` command reads the runs | Kept only for failures that no store has read yet, and for imports. It needs a pack and a search for secrets for each run |
| **A child process of the responsible store reads it once, and saves a record in the run** | Chosen. A listing then reads no events, and `rm` removes the message with the run |

## Who reports a group

The first plan was that the store which reads a failure also posts it unless a record says that the group is known. A new bug typically fails on many hosts at once,
and the three stores maintain different runs, so each would post it. Instead a reader only saves `opened` in a run that stands for the group. That is a change of a run
like any other, so maintenance hands it to one store, retries it, and moves it to another store after a crash. This costs one more pass of 5 s.

## The fingerprint

Replacing every quoted string was the first guess. It merges `{"error": "conflict"}` with `{"error": "timeout"}`, which is the very mistake to avoid, so quotes are kept.
Only the key of a `KeyError` is dropped, and only if the traceback has the line. Replacing every number merged HTTP 409 with 503, so codes are kept.
Replacing all words of the command line split one bug of the cron fleet in two, since some starts ran under `timeout` and the message was "lock timeout". Only the script's own arguments count.
A word without a digit that is neither an argument nor the host, such as a site's name from a database, splits a group. That costs a duplicate alert and hides nothing.

## An outage

Each failure cost a child process, a pack and a search of its code for secrets. A small run is now decoded in memory, up to 128 share a child, and each blob is searched once. These were not timed separately.

`experiments/fleetload -hosts 8 outage` saves 1,100 failures at once, and then one of a new group. Three stores in three simulated sites, the load and the command shared 3 cores. The runs alternated:

| | Before | After |
|---|---|---|
| `failures` right after the last save, s | 30.1, 30.5, 31.8 | 14.2, 14.0, 19.4 |
| Report of the new group, s | 17.7, 8.3, 8.7 | 8.9, 9.2, 17.2 |

The remainder has not been profiled. The command still scans each unsealed run, and reads and saves each failure that no store has read.
