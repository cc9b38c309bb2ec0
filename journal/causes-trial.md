# A blind trial of why on 40 failures across runs

## Method

The cases were written from the user manual, without the code or the existing scenarios. Each start is a run of its own with a random name, in Python, bash or Perl.
Redis, PostgreSQL and an HTTP API were shared by all cases, seven of which ran at a time, and a heartbeat job used every peer.
13 cases use an undecoded protocol (lines, JSON, binary, UDP), 9 have a race that recurs, 5 have a long-lived worker, and 3 have no other side.
`why RUN` ran with its defaults on four cores, and so did each `replay` that it printed. All labels are model-labelled.

A cause is right if it gives the true other side a role, or blames nobody where there is none. A script that is only listed does not count.
The target was 36 right causes and no false statement. **It was missed.**

| Try | Build | Passing starts | Right | With a false statement | Printed replays that exit with 0 |
|---|---|---|---|---|---|
| First | `20aa1f79` | 3 | 24 | 2 | 40 |
| Second, recorded again | `20aa1f79` | 6, and 3 from the first try | 31 | 5 | 40 |

Three passing starts were chosen before the manual said that naming a writer needs five. The second try changed only that number.
Every sentence of the first try was checked, and of the second those of each cause. A worker that fails has no passing starts.

## Each miss

| Case | First try | Second try | Now |
|---|---|---|---|
| Two lost increments of a counter | A right pair. **False:** "the other order" passes, but the replay had restored both | The same | Says that it restored several |
| An invalid line, appended before valid ones | **False:** "No earlier write of it was found", with four in the searched runs | The same | Names the append |
| Recurring lost update, lines | Listed | **False:** blames the later occurrence | Names the right one |
| A wrong value, binary | Not listed, and a request was quoted with a space in its key | **False:** blames the heartbeat | Listed |
| A link that failed by itself, lines | Right | **False:** blames a job that stored `down` for another port | Blames nobody |
| A malformed job in a worker's queue | No cause | No cause | Names the producer, `unconfirmed` |
| A value overwritten before bash reads it back, lines | No cause. A note named only the script as the peer's user | The same | No cause |
| A worker polls an invalid value, JSON | The reply only, with the same note | The same | The reply only |
| A worker's token was rotated | The 401, with two bystanders listed | The same | The same |
| Recurring lost update, binary | The reply, with the wrong writer listed | The same | The same |
| `WRONGTYPE` after a migration | The error | Right | |
| Recurring lost update (JSON), a held lock, an exhausted pool, a busy device, a changed value (UDP), a mode left on, a deleted key | Listed | Right | |

The last column is no score, since the fixes were made with these cases in view.

## The fixes

- A sentence that denies a write carries its read. If the explanation of the script's own run stands, each is checked against the other runs.
- An alternative records whether it restores several updates.
- At an undecoded peer all interleavings are listed, and the message selects one. If it does not, the latest is only a possible cause, unless it is a counter.
- Neither a value alone nor the single word of a binary request names a writer. This gives up some true attributions for fewer false ones.
- Among other runs, a replay without one append may name its writer.

## A described line protocol

Two of the protocols were then described in `inference.toml`, as the manual says, and seven of their cases explained again from the same recordings. Six were right.
In the seventh the stores' index still had the starts as undecoded, so the last two writers were not opened, and the comparison with passing starts blamed an earlier write of another value.
Such a write is no longer blamed, and the manual says how to index the earlier starts again, after which the seventh is right too. `check` is `inconclusive` for such a peer without `--live`.

## Triage

`failures` put the 82 failed starts of both tries into 41 groups of two: one for each case, and one for the start that left a lock directory behind.

## Earlier scenarios

18 of the 105 scenarios of `testbed/whycheck/across_runs`, with seven passing starts each, have the same grades before and after the fixes: 17 right, and one whose memcached was absent.
The others were not run, among them all for memcached, LDAP, MQTT, MongoDB and beanstalkd, where the stricter rule for binary requests may cost attributions.

# A second blind trial, at `75b7779a`

## Method

Forty new cases were written from the README, the tutorial and the first sections of the manual, with the truth of each noted before `why` ran.
Each start is a run of its own, in Python, bash or Perl. The cases shared Redis, PostgreSQL, MariaDB, etcd, an HTTP API, sshd, memcached, beanstalkd, Mosquitto and five device agents.
Three ran at a time, beside two bystander starts a second. 14 use an undecoded protocol, 11 have a race that recurs, and 7 have a long-lived worker. Most scripts had one to three passing starts.
`why RUN` ran with its defaults on three cores, and so did each `replay` that it printed. Every sentence was checked, and all labels are model-labelled. Each case was recorded once.

"Partly" means that the true other side is quoted without a role. The target was 36 right causes and no false statement. **It was missed.**

| | Right | Partly | No cause | Wrong | With a false statement | Printed replays that exit with 0 |
|---|---|---|---|---|---|---|
| First try | 27 | 7 | 3 | 3 | 5 | 40 |
| Of the 26 with a decoded peer | 22 | 2 | 1 | 1 | 2 | 26 |
| Of the 14 with an undecoded peer | 5 | 5 | 2 | 2 | 3 | 14 |

After the fixes, 35 are right (one of them `unconfirmed`), 4 partly and 1 has no cause, with no false statement. That is no score, since the fixes were made with these cases in view.
39 were recorded again for that. The race of the job that another consumer finished did not recur in three attempts, so its result is that of the first recording.
The first try chose the right occurrence in 10 of the 11 recurring races.

## Each miss

| Case | First try | Reason | Now |
|---|---|---|---|
| A worker's job hash was deleted | **False:** blames the producer of the job | The trial of the deletion restored no field, and a passing start's `stop` element ended the loop | Right. A producer is only a lead if the consumer read more |
| A value overwritten, by `nc` | **False:** blames an older write | Both requests ended with `BYE`, which counted as their key | Right. A write that a later one with the value replaced is a bystander |
| A device left in maintenance, JSON-RPC | **False:** a change of another device "expired" | Member names counted as the key, and `"id": 1` as a time to live | Only the true request is listed |
| A renamed column | Right, but **false:** "changed the lock of" the table | The footprint of `ALTER TABLE` is that lock | Right |
| A bad job in beanstalkd | Listed. **False:** a suspect says that the failure depends on the reply to `watch` | A mutation with another line shifted the later replies. One passing start disabled the comparison with iterations | Right |
| A key deleted by `nc` | Listed | A request that ended with `quit` was skipped whole | Right |
| A device's lock | Listed | The holder, which later passed, counted as a usual start, and a start for another device as the last good one | Right |
| A lock directory over SSH | Listed | `df DIRECTORY` tied with it: `df` was dropped as a hexadecimal number, which left a command without operands. In the second recording the holder's request preceded its own copy among the passing starts, whose clock is aligned separately | Right |
| A job that another consumer finished | Only bystanders listed | Its number was too short to be a key | Right |
| A file overwritten over SSH | No cause | No trial can change the reply, and the rule for a named value applied only without passing starts | Names the writer, `unconfirmed` |
| A Lua script that blocks Redis; a console that serves one client | The slow request is listed first | Two passing starts, where a busy peer needs three | The same |
| An exhausted pool, UDP | Listed with two others | Nothing counts what an undecoded peer has granted | The same |
| A binary register overwritten | No cause | The value has no printable token | The same |

The rule for a busy peer and the one for a refusal after another verb were left as they are. Relaxing either would name a bystander whenever the peer stalled by itself or the true writer was not recorded.
The 126 scenarios of `across_runs`, recorded once with three passing starts, have the same grades before and after: 112 right, 2 listed, 12 unknown and none wrong.

## Errors that a worker reports

A failure rule leads `why` to a line of output, which had no experiments and no comparison. Six further workers, which are no part of the score, catch an exception and go on.
Three got the right cause without a replay, one no cause, and two a **false** timeout: a loop with equal replies was taken for a poll that had been given up.
Now the five with another side have the right cause, and the sixth none. That one first said that no write explained a value which a harmless write of another run had stored.

| Option | Result |
|---|---|
| Run the copy to the end of the process | Not built. The later iterations get their recorded replies, and so report the error again |
| **Stop it at the thread's next recorded request, and count any error message as a failed exit** | Chosen. All other rules apply unchanged. It never counts as an exit with 0, so it confirms nothing |

# A third blind trial, at `c85c83c4`

## Method

Forty new cases were written from the README, the tutorial and the pages on failures, long-lived workers, configuration and recipes, without the code, `docs/why.md` or the earlier trials.
The truth of each was written down, each failed natively, and the files were hashed before `why` ran for the first time. No case was changed or dropped, and each was recorded once.

Each of the 250 starts is a run of its own with a random name, in Python, bash or Perl. They shared PostgreSQL, MariaDB, Redis, etcd, nginx, an HTTP API, sshd, memcached, beanstalkd, Mosquitto and five device agents.
Four cases ran at a time, beside 165 bystander starts in 45 s. 14 use an undecoded protocol, 10 have a race that recurs, and 6 have a long-lived worker, of which five catch the error and are found by a failure rule.
Most scripts had one or two passing starts, and the workers none. The case with shell commands over SSH counts as decoded, although `why` treats those commands as undecoded.

`why RUN` ran with its defaults on three cores, from 15 s after the last case, and so did each `replay` that it printed. Every sentence was compared with the truth, and all labels are model-labelled.
The grades are those of the second trial. The target was 36 right causes and no false statement. **It was missed.**

| | Right | Partly | No cause | Wrong | With a false statement | Printed replays that reproduce the failure |
|---|---|---|---|---|---|---|
| First try | 30 | 4 | 4 | 2 | 2 | 37 of 37 |
| Of the 26 with a decoded protocol | 24 | 1 | 1 | 0 | 0 | 24 of 24 |
| Of the 14 with an undecoded one | 6 | 3 | 3 | 2 | 2 | 13 of 13 |
| Of the 10 with a race that recurs | 8 | 0 | 2 | 0 | 0 | 9 of 9 |
| Of the 6 workers | 3 | 0 | 3 | 0 | 0 | 3 of 3 |

No explanation blamed the wrong occurrence. Two of the right causes are `unconfirmed`. `why` took 0.3 to 3.9 s, and once 10.7 s.
The cases differ from those of the second trial, so the step from 27 to 30 does not measure the fixes between them.

## Each miss

| Case | Grade | What `why` said |
|---|---|---|
| A port was taken out of service, TL1 | Wrong | **False:** blames a later `ED-PORT` of `FAC-2-9` as the request that "matches best". The true one names the refused port, `FAC-1-3`, and is not listed |
| A register was overwritten, binary | Wrong | **False:** the acknowledgement of the script's own write, which it ignores, "decides the failure". The later read does. Probably a mutation of another length shifted the next reply |
| A lost decrement, by the `mariadb` command | Partly | Names the last writer as `another script's write`, and the other only under "Also seen". The last `UPDATE` stored the same number, and so reported no changed row |
| A device that serves one connection | Partly | Lists the slow request first, with two bystanders |
| An address was claimed after its probe, UDP | Partly | The refusal, with the true claim listed first among those of three scripts |
| A cross-connect was deleted, TL1 | Partly | `unexpected value`, with the deletion and the creation listed |
| A malformed job in a Redis list, worker | No cause | No step. The worker took four waiting jobs within 2 ms |
| A malformed job in beanstalkd, worker | No cause | The right reply, without its producer |
| An invalid threshold, TL1, worker | No cause | The right reply, without its writer |
| A mutex in memcached, by `nc` | No cause | The refusal. The holder is quoted only as a passing start |

## Not counted as false

- The three workers that still ran got no `replay` command, since their gap "may come before the failure". It followed the failure each time.
- `SET NX` and `pg_try_advisory_lock` are marked "waits for it", although they return at once. The description says that they were refused.
- The key `token:portal` was taken for a secret, so `portal` is masked in the message and in the script's file name.

## Outside the score

A Python worker that divides by a value from Redis, which another run sets to 0, was recorded four times after the cases had been hashed. With a failure rule, the webhook's `cause` was empty
each time, although `why` names the writer, also without experiments. The same script with an uncaught exception got its cause.
A variant that polled 400 times a second had a further false statement: no write was found for a value whose writer was among the searched runs.

## After the fixes

The same recordings were explained again at `88399ce3`. That is no score, since the fixes were made with these cases in view.
Both false statements are gone: the port's true request is listed, and the register has no cause. The three running workers get a `replay` command, which reproduces their error.
The causes and steps of the other cases are unchanged, so 30 are still right. In a new recording of the dividing worker, the webhook has the cause, and no write is denied.
