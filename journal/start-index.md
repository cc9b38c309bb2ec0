# The index of the starts, causes in other runs, and the right occurrence

## Problem

Tried as an on-call engineer would, on cron jobs that share no run name, `why` was right on 2 of 11 incidents. It read at most 32 runs that overlapped the failure, chosen by peer, so it ignored a writer that had ended.
When a lost update recurred on a key, it blamed the latest pair as `confirmed`, because its trial restored all lost updates at once.

## The index

The design is that of commit 37dadcc8, whose `journal/start-index.md` and `journal/causal-sets.md` cost the options: decoding in the agent, on a worker, or on every store.
One store's child process decodes, and the other two copy its summaries. These things differ from that commit:

| Change | Reason |
|---|---|
| Inherited connections, loopback aliases and gaps are in the summary | `recording/related` had gained them as fixes |
| The words that a write removes are indexed, beside those that it adds | Otherwise the job that deleted a named element is found only among the last three writers |
| Each query of a search waits for the index, and reports a lag | Only the first did. A later one could reach another store, which had not waited: under load, `races --since` then listed nothing |
| The headers of a large run are scanned from its checkpoint, and at most a twentieth of the time | A query could make each store scan them for a quarter of the time |
| Of a long script, only the last 100,000 accesses are looked up, through its causal index | Decoding all of it would have made the time of `why` depend on its length |
| The failure's own scripts take no place in its causal set | They displaced the other runs |

`why`, `-p NAME@RUN` and `export` all combine through `recording.CombineParts`, and `inspect.CombineLogs` is gone. `seal --runs` still builds a manifest from all streams of its runs, since its IDs are a released format.

## The right occurrence

| Option | Result |
|---|---|
| List every cycle on the key as a suspect | Not built: on a busy key they would take all 16 trials |
| Restore only this update, by a three-way merge into the value that was read | Chosen as the first trial. Alone it fails when an audit misses several elements |
| Restore all, and run a control that restores all but this one | Chosen as the second. The control runs only after a trial has passed |
| Find the last write that changed whether the value has a word of the message | Chosen to pick the cycle. It needs no replay, and reaches beyond the 200 writes that are searched for cycles |

The same control closes a second error. A trial that gave the reader an older value also removed all later writes, so it passed if one of those was at fault, and confirmed a harmless race.
Its control is the value that the race itself left.

## Time

The figures of the audit under load are in [the manual](../docs/internals/starts.md#speed).

One run had four scripts and 1.1 million accesses, and its failure read a key that an earlier run had written. Old and new ran alternately, three times each, on 4 cores with a warm cache and over loopback:

| | Before | After |
|---|---|---|
| With the writer's run | 3.2 to 3.6 s, and no cause | 7.1 to 8.0 s, with the writer |
| After `rm` of that run | 3.2 to 3.5 s | 3.4 to 4.0 s |

Without experiments the first row is 1.3 s against 2.4 s, so most of the difference is a second series of trials of a script with 280,000 accesses. A race that is confirmed within the run opens no other, and costs what it did.

The search of other runs first followed all experiments in the script's own run, and got what remained of their timeout. An audit has no suspect of its own, so `why` spent that on mutating its inputs.
It now tests the races with other runs first, unless the run has a quoted error or another actor. For an audit of a file whose jobs import redis-py, that alone took `why` from 8.5 to 6.8 s, in one run each.

## An audit at 50 starts a second

One run, at `88399ce3`, with 14,987 starts of `redis-cli` at 49.1 a second on one Redis and a retention of 60 s. The jobs, the agent, three stores, Redis and each command shared three cores.
Three silent lost updates were each audited within about a minute, not an hour. `why` had an empty cache, and no round trip was added.

| Measure | Target | Three audits |
|---|---|---|
| `why`, with the right pair confirmed each time | 5 s | 7.0, 8.5 and 21.6 s: **missed** |
| From the audit's end to its alert | 15 s | 11.4, 12.8 and 17.0 s: **missed once**. Only the first alert had the cause |
| Both writers remain after the retention | | All six |
| `why` and its replay from one export, in an empty home on the same machine | | All three |

No profile was taken, so the share of the contention for cores in those times is not known.
