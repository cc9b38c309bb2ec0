# Comparing a failure with passing starts

A decoder for each protocol does not scale, but a cron job has many starts that passed. `debug/explain/contrast` compares the failed start with up to 20 of them. [The manual](../docs/why.md#passing-starts) has the steps.

## Choices

- **A deviation is a missing invariant.** Replies differ between any two starts, so a new word means nothing. A reply is a suspect if it lacks a feature that every passing reply has.
- **A passing reply is adapted before it is replayed.** It gets the failed request's names, and in a binary protocol its request ID. Otherwise the client discards it.
- **A usual reply is never the cause.** Nearly any script exits with 0 if its list of work is empty. On the cron fleet, such replays confirmed two wrong causes before this rule.
- **One link to another script is only quoted.** A common operand does not show that a request is a write. [Two links](#naming-the-other-side) name it.

## First tries

The scenarios are in `testbed/whycheck/across_runs`. The author of the code wrote them, the first batch before the code. The expected causes are model-labelled, and matched by regular expressions.
`why` was fixed after each batch.

| Batch | Right | Lead or no cause | Wrong cause |
|---|---|---|---|
| `undecoded`, `decoded` (the previous `why`: 9 right) | 22 | 3 | 0 |
| `constant_keys` | 15 | 7 | 0 |
| `loops_and_waits` | 17 | 0 | 1, a harmless deviation |
| `indirect_causes` | 7 | 1 | 0 |
| Cron fleet, 3 hosts, 2 keys | 1 | 1 | 2 |

Two more sets are not in the table:

- `decoys` adds a harmless anomaly to each of 10 failures. Its patterns gave 4 right, 2 unknown and 4 wrong, but those four matched the failing script's own name or a quoted call. By reading, each answer had the deciding access.
- On 22 exports of the cron fleet, which have no passing starts, 17 were right. Two named the right write but not the writer's next one, and three confirmed a reply that only made the script skip its work. Both were then fixed.

A last cron fleet (3 hosts, 2 keys, 130 s) is no first try, since its six bugs were known. On 27 failures, `why` named the planted program each time, with a median of 1.4 s without stacks. Two answers had only its write, and no race.

## A trial from the manual alone

40 further failures were written without sight of the code; [the manual](../docs/why.md#accuracy) has the result. Its grading is stricter than that above, where a quoted request counted as right. By that rule it would be 30 of 40.

| Miss | Cases |
|---|---|
| The request that caused it is only quoted | FLUSHDB, ALTER TABLE, WebDAV's MOVE; a duplicate LDAP entry, a lock and an expiry in memcached, a retained MQTT message, a busy server |
| The other run is not in the causal set | A trigger, a cascading delete, two views |
| Only bystanders are quoted, or nobody | A removed LDAP member, a bad beanstalkd job, leaked licenses in a binary protocol, an unrecorded MongoDB client |
| The script's own exit under `sh -c` is the "possible cause" | Lost updates in memcached and MongoDB |
| A false quotation | A status byte 0x09 was trimmed as white space. In two LDAP cases the next field's tag extended a name, as in `user80` for `user8` |

These rules changed afterward:

| Rule | Effect on the 40 |
|---|---|
| Only text is trimmed. A binary string ends at the length that precedes it, unless it ends with NUL | No false quotation |
| The script inside a wrapper is no child whose error explains the failure | Both lost updates get their interleaving quoted |
| A passing reply also gets the failed start's arguments, and the sentence then calls it an adaptation | The audit in memcached passes in a replay |
| An earlier attempt of a refused request is no separate deviation | `lock_wait` in place of `unexpected_value` |
| A deletion of all keys explains an empty reply. MOVE and COPY are decoded | Two leads become causes |
| The last request with a value that the reply has lost since a start passed is quoted | The LDAP member |
| An earlier passing start of the same script is related only by operands that vary | Fewer bystanders |

Scoring a lost value together with the other operands failed: in MQTT it put the writer of the old value before that of the new one. It is now a separate quotation.
A trial first kept a child's pipe empty for as many expired waits as the recording had. That would have refuted a too short timeout as a cause, so the pipe is now empty until the recorded kill, and a longer wait stops the trial.
A wait that a signal ended is still not tested: trials have no timers, so any reply would pass.

## Naming the other side

The trial's undecoded failures mostly had the right reply and the right request, but only among quoted bystanders. `detect/peercalls.go` now compares each request with the
deciding one by key, by value, and by its presence around passing starts. Two matches name it, unless another start matches as well. That replaced a ranking by shared words.

The 40 failures were recorded again and used for development, so they give no first try. The cascading delete is their one miss: its two candidates are only quoted.
On the 44 undecoded scenarios of `across_runs`, whose sources had been read, the first run named no wrong script, and left 7 as quotations. Grades are model-labelled.

| Wrong first rule | What it did |
|---|---|
| Any number in the last change may be a time to live | A length byte of LDAP became one. The rule now needs a text request |
| A value counts only if the reply gained it | A later, harmless addition outranked the removal that mattered |
| The first letters of a binary request are its verb | A random request ID made MongoDB's `endSessions` a write, and its options a key |
| Any change of the key may be the writer | One before the last known value was blamed for an unrecorded write |

A request that may write any key, such as `CREATE TABLE`, is no longer in the conflict graph. It had confirmed an early read against an unrelated run.

## Bystanders

A rare request with the right key has two matches, and was named whenever the true writer was unrecorded. `detect/bystanders.go` now asks whether it can account for the reply.
The scenarios were recorded once, with 5 or 6 passing starts, and each version explained the same recordings. Their author had read the code.

| Set | Before | After |
|---|---|---|
| `routine_jobs`, 12 new failures | 7 right (one as a possible cause), 4 leads, 1 bystander as a possible cause | 9 right, 3 leads |
| `bystanders`, 6 | 3 blamed. For the other 3 the index was not ready | None blamed |
| 46 earlier ones, nearly all undecoded | 44 match their patterns | The same, but 2 causes are only quoted |

Those two are the price: a renamed LDAP entry and a lock that made an earlier write fail look like changes of another attribute.
Two of the leads were `LTRIM` and `SMOVE`, which were left to a trial that could not undo them. A removal now explains a reply that has only lost values.

## Overlapping the replays

In a large run, the two processes of a cycle and the stacks of its steps were replayed in turn. They now overlap, and a narrow search omits the files of bystanders.
`why` on an export of the mixed run with 7 million accesses, cached, on 4 cores of a busy machine, alternately:

| Version | Seconds |
|---|---|
| Before | 9.1, 8.8, 9.1 |
| Overlapped replays | 9.1, 8.6, 7.1 |
| Also without those files | 7.3, 6.8, 7.8 |

## Open

A cascading delete shares no token with the query that it empties. The starts that the second search finds, by peer alone, are not kept or exported with the failure.
The comparison needs passing starts, so it has not replaced the detectors that work without them.
