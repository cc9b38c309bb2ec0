# Live replay of a SQL database

## Problem

With the new footprints, inference found 98 to 100% of the true orderings on the order check's SQL workloads, and a live replay still reproduced 1 of 18 recordings. A recording has 3,000 to 8,000 requests, and one wrong
guess ends it. Some orders cannot be inferred at all: whether `count(*) WHERE vlan = 10` saw an overlapping update depends on rows that nobody recorded. Others are not data: a failed `INSERT` waits for a lock, and
serialization failures depend on page-level predicate locks.

## Options

- **Count a mismatch next to a guess as harmless.** That would report replays as reproduced that were not.
- **Evaluate the statements ourselves.** That is a database, and needs the initial rows.
- **Search with backtracking.** Rejected at first, because a commit cannot be undone; but see [a way back](#a-way-back).
- **Chosen: a greedy search with the scratch database as the judge.** Requests that change nothing are tried early and again after each change. Writes go as late as possible, each in a savepoint with a lock timeout of 1 ms.

## Steps

The same 18 recordings, 9 idle and 9 saturated, with 6 scripts of 400 operations on 100 Zipf keys:

| Change | Reproduced |
|---|---|
| Inferred edges only | 1 |
| Serial forwarding in real-time order, with trials | 7 |
| Refused statements really wait; guesses out of retried reads are ignored; SERIALIZABLE runs as REPEATABLE READ | 9 |
| MySQL statements that match no row are not tried early; an abort is injected before later steps run; later queries check a snapshot | 11, all the idle ones |

Those were tuned on the recordings that they were measured on. On 18 new idle ones, 12 were reproduced. Their traces led to three more rules: PostgreSQL's snapshot is a step of its own, since a statement takes it before it waits;
statements that hold locks go in the order of their replies; and an edge that contradicts one host's clock is ignored.
On 54 further recordings, 16 of 27 idle and 9 of 27 saturated ones were reproduced. The largest group of failures was an `UPDATE ... IN` that had waited and then missed rows that were deleted and inserted again. Letting
such statements wait too, and trying a refused `INSERT` only once, took nine other idle recordings from 4 to 7.

The last measurement, on recordings that nothing was tuned on (`-seed 401 -recordings 3`), is 21 of 27 idle and 12 of 27 saturated. The target of 99% is missed.

## What failed

- Ignoring the guesses between writes and using only the times of replies changed nothing: 2 of 9 saturated recordings either way.
- InnoDB keeps the locks of a statement that is rolled back to a savepoint, so an early trial that matched a row blocked the rightful owner.
- Ordering lock holders by reply time also reordered inserts, and each retry used up an ID. Edges between users of a sequence are kept.
- A sleep of 20 ms let a statement reach its lock, unless the machine was busy. A second connection now asks `pg_locks`.

## A way back

Of 18 new saturated recordings, 7 were reproduced. Their traces, set beside the true order, showed no single cause. Ten were examined:

| Cause | Recordings |
|---|---|
| Two overlapping writes, or a write and an increment, in the wrong order | 4 |
| A lock went to the statement that in fact got it second | 4 |
| A read or a snapshot on the wrong side of a commit | 2 |

Each could have had one more rule, as the steps above did, and each rule had fixed a few recordings. The wrong guess was that the scratch database cannot be reloaded. It holds its own
initial state when the replay starts, and one session can copy that to temporary tables. The options were these:

- **A file system snapshot, or `CREATE DATABASE ... TEMPLATE`.** The first needs access to the server's host, and the second does not exist in MariaDB.
- **Checkpoints during the run.** Each attempt would be short, but open transactions and their snapshots cannot be restored, so no single execution would have given all replies. Not built.
- **Chosen: one checkpoint at the start.** An attempt repeats the earlier one without savepoints, up to the pair that it reverses, and compares every reply again.

| Change | Of those 18 | Most attempts |
|---|---|---|
| Restore, and reverse the latest pairs whose footprints overlap the failed statement; likely edges are never reversed | 17, and one ran out of 3 minutes | 35 |
| Prefer the holder of the lock, or the commits around the snapshot; include statements whose footprints do not overlap, for cascades | All 8 that were run again, among them that one | 7 |

On 16 further recordings, 15 were reproduced within 50 s. The other got further with nearly every attempt, but needed more than 13. An attempt costs 2 to 4 s for 5,000 statements, so time grows with the square of the length of a saturated run.

Two faults were found only by the test of a changed schema. The MySQL decoder calls an error of a compound statement acknowledged, so a failed restore went unnoticed.
That had hidden the second: MariaDB reduces `SELECT *` inside `EXISTS` to one column, so the check of the restored rows always failed.

## The first measurement with restores

Seeds 901 to 903, which nothing was tuned on, gave 25 of 27 idle and 25 of 27 saturated recordings. The first two seeds ran on the build before the two faults above were fixed. The target of 99% is missed.
One divergence came from a pair about 300 steps back, probably beyond the 48 suspects, and one was a 23505 from concurrent upserts. A MariaDB lock wait and a replay that ran out of 3 minutes were not traced.

A run in which many pairs are wrong is slow, and a database that cannot be restored has only the greedy search. Snapshots of PostgreSQL that a locking statement takes cause most restores.

## A restore could lose data

Reading the two restore scripts showed these ways to lose rows that the user had loaded:

| Server | Cause |
|---|---|
| MariaDB | `TRUNCATE` commits at once, and the only copy was in temporary tables. An error, a crash or an interrupt left the tables empty, and a trigger's changes stayed even when the check found them |
| MariaDB | The check compared by collation, so it missed a trigger that changed only the letter case |
| PostgreSQL | A table without plain columns was emptied and not refilled, `TRUNCATE` of a parent reaches foreign partitions, and `setval` is not rolled back |
| Both | What another client wrote after the checkpoint was discarded, in MariaDB in every database of the server |

The options for the last were these:

- **Search on a clone, and send only the last attempt to the user's database.** It overwrites nothing, but doubles the time of every replay, leaves a database behind after a crash, and needs `TEMPLATE`, which MariaDB lacks.
- **Check who wrote each row.** `xmin` shows neither deletions nor which subtransactions were ours, and InnoDB shows nothing.
- **Chosen: account for sessions.** The server's count of all sessions must have grown by exactly those that the replay opened, and each older session must be idle since the checkpoint. It also refuses after a client that only read.
  It does not see a PostgreSQL background worker that starts and ends between two checks, such as a job of pg_cron in that mode.

The check runs again while the restore holds its locks, and all rows are compared before the commit. That comparison caught a fault of the new code at once: MariaDB resets `sql_mode` at the end of a
compound statement, so a row with the ID 0 came back with a generated one.

## Races inside statements

Of 86 new recordings, 4 diverged, and no order of whole statements fixed any of them.

| Recording | Cause | Change |
|---|---|---|
| MariaDB, REPEATABLE READ | `UPDATE ... IN (0, 1)` held row 0 and waited for row 1, whose holder asked for row 0 and was the victim. Both edges between the two requests are right, and the wrong one was dropped from the cycle | The edge into the victim gives way |
| PostgreSQL, REPEATABLE READ | A join met a changed row first, and failed with 40001. On the scratch server it met a locked row first, since undone trials move rows | The error is imposed and counted |
| PostgreSQL, threads | Two upserts inserted one row at once, and the index that was not the arbiter raised 23505 | The error is imposed and counted, if a write of that row overlapped |
| PostgreSQL, threads | An `UPDATE ... WHERE vlan = 40` outside a transaction chose its rows before another commit, and committed after a later read | An attempt may execute a statement and commit it later |

Wrong guess for the last: that all writes between the two should go first. Two that were answered after the statement then overtook a read. Splitting every such statement into an execution and a commit was rejected,
since an early execution holds locks that the greedy search cannot give back.

Every `UPDATE` has an indirect write of its whole row, so all updates of a row had counted as suspects of a wrong value, and 48 of them hid the cause. Suspects are now rated by column, and beyond the 48 the search follows
the writers of what the failed statement read, back to a read that confirmed the value. A test with 96 updates of another column in between needs 1 restore.
On 16 saturated recordings that were reproduced before and after, the attempts were 36 and 35, so this helps only distant causes.

Restoring from a later point was not built. Six saturated clients almost never have a moment without an open transaction, and a snapshot cannot be restored, so a result would need one more attempt from the start.
Of those 16 recordings, 14 needed at most two restores, for which that is no gain.

## Faults of the greedy order

Of the next 56 recordings, one ran out of time and two diverged. The traces of those and of the slow ones showed that most restores only undid mistakes of the greedy order.

| Change | Attempts before | After |
|---|---|---|
| A guess no longer admits a later request of the same host. A chain of guesses had let statements overtake one that was answered 40 ms before they were sent | more than 22 | 1 |
| A statement that may take locks does not go ahead while one with an earlier reply waits for a lock | 9 | 1 |
| The same, and a wrong reply before the lock wait makes the snapshot a suspect | 17 | 4 |
| An edge from a lock holder to a deadlock victim is only a preference. With a cascade or three transactions there was no cycle to break, and the holder could not end | more than 16, twice | 3 and 2 |
| Prefer the pair that puts the write of the recorded value last | 7 and 8 | 2 and 9 |

The first three were made together, and each row is the recording that suggested it. The two divergences had ended early, with a refused restore: a MariaDB that starts deletes the
temporary tables of every other server that shares its `tmpdir`. The test servers now have their own.

## What remains

Seeds 2001 to 2004 were stopped at 119 of 122. One failure was an empty `ZRANGE` that the decoder did not take for an absent key, which it now does, and one was a lock wait in PostgreSQL that was not traced.
The third was an `UPDATE ... IN` that had waited behind two transactions in turn, and no change is known to fix it. Wrong guess: a lower cost for the commit that woke it would find the pair. It did not, and was removed. Its trace did show that a repeated pass
skipped the timeout of a waiting trial, and so used up alternatives 2,500 steps before they applied.

With that fixed, seeds 3001 to 3006 gave 223 of 228, and 103 of the 108 with SQL. The target of 99% is missed. Three of the five are errors from a race inside one statement that the rules for
imposing them do not cover: a cascade hides that a `DELETE` has several rows, an upsert can fail with 40001 when its row is deleted between its check and its lock, and one 23505 of an upsert was not imposed, for a reason that was not traced.
In MariaDB a deadlock victim was never tried before the statement that got its lock. The wrong read was not traced.
