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

## Bringing it back

The sections above describe the code of 37dadcc8. These changed with the port:

| Problem | Options | Choice |
|---|---|---|
| A name without a digit splits a group | Drop the text wherever a traceback has a location, which merges "conflict" with "timeout" from one `raise`. Join similar messages when listing, which gives no stable ID to report | Still open. 53e45fec dropped each word that was also in one of the script's last 16 requests. That split the audit of the cron fleet in two, probably since its constant word "trunk" is in a query that only some starts have sent last, so it was removed |
| The cron fleet's six bugs gave seven groups (1,622 runs, 23 failures). A job runner's `ssh` had failed with the remote job's message, which would give each bug a second group | Ignore such an `ssh`, which hides a job whose recording was refused | It joins the group of the remote script, and counts only while that has no other failure |
| Scanning a followed run in the store would repeat the follower's work | | It waited for the follower's seal of the failure, which [missed failures](bugs/followed-runs-had-no-scripts-for-triage.md). It now scans the outline |
| The monitor scanned every short run once | | It skips a run that the index of the starts has as passed |
| A store could not mark a run: a mark holds a pin, and no store may remove one | | A store saves the mark alone, and pins only a run that is being expired |
| The cause in a report | Experiments would run recorded code on a store | `why` without them, for at most 4 s |

Not ported: the message in `ls --failed`, `rm --group`, and the sharing of the search for secrets in code between runs, so the figures of the outage do not hold.

## Large runs, outages and deliveries

These decisions followed the [lost alerts](bugs/alerts-were-lost-without-a-delivery.md). Only the chosen options were built, so the others have no measurements.

| Problem | Options | Choice |
|---|---|---|
| The retention pass needs every group | Let the pass run on a partial view, which risks deletions. Give triage a feed of its own, which lists every run twice | A second reader of the store's own group lists only the runs that no pass has seen for 12 s. With one of two groups down, 4 of 4 failures were reported, against none |
| A rule's search of a followed run | Have the follower seal and publish a recording for each search | The store packs only the scripts that have a rule. A traceback in a run of 10 MiB was reported after 8 s, against never |
| A store without the URL | Copy the URL to the other stores, which spreads a secret. Claim a report with a record, whose conflicts the stores do not resolve | Stores take turns by their clocks. After `add-group`, 16 of 16 reports arrived, against 7 |
| A failure that cannot be read | Report each one, which floods the webhook. Use one group for each script, which is silent the next time | One group for each script, status and day |

## Keeping the causal set

The holds of 37dadcc8 replaced those of the neighbors. Now they are added to them, with a flag: without it they would use up a failure's limit of neighbors, and runs that stay today would expire.

That commit also saved each set in the failed run, so that only one store selected it. Now all three select, 10 s apart, and save only the holds that are missing. It costs three times the queries for a failure, needs no new record, and the later selections see runs that were saved late.

It stopped all expiry while a store was behind. Now the delay is bounded by one retention period and ignored by full stores, which cannot save a hold until something has expired.

`ls` first waited only for the tasks of failures that were already indexed. Right after `why` it then showed the writer as expiring in 4 of 4 trials, probably because a store that had not indexed the failure answered first. It now also waits for a queue of up to 128 runs, and showed the hold in 3 of 3.
