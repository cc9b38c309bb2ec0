# Checking why on failures that it was not built around

## The problem

`why` had been scored on its author's examples, and then stated wrong causes with confidence on other failures. The target is 90% right on the first try,
no wrong cause stated as confirmed or probable, and no denial of a real race. **Neither set below meets it.**

## The method

`testbed/whycheck` plants failures in scripts that use redis-py, psycopg2, SQLAlchemy, PyMySQL, requests, SQLite, curl, psql, etcdctl, flock, threads and children.
Redis, PostgreSQL, MariaDB and etcd are real. The HTTP service and the line-based device are small servers in the harness. The scenarios were written from the
user documentation, without reading the code of `why`. Each docstring states the true cause and was written before `why` ran. All labels are model-labelled.

```sh
make build
/usr/bin/python3 testbed/whycheck/check.py --output-directory DIR 'first_*'     # about 3 minutes, as root
/usr/bin/python3 testbed/whycheck/check.py --output-directory DIR 'second_*'
```

It needs the Debian packages of those clients and servers, and it is not part of CI.

- **Order.** Scripts sleep until slots of the wall clock, 250 ms apart. A barrier over a pipe or a key would have put the planted order into the recording.
  The cost is that conflicting requests lie further apart than in most real races, which makes their order easier to infer. The runs are also small.
- **Noise.** Every script takes part in a harmless lost update, and every Python script handles a 404 and a refused connection. In about half of the scenarios each sleep of a Python
  script is inside another unlocked update of a heartbeat key, which the concurrent scenarios share.
- **Planting.** A recording counts if `main` fails with the expected message and every other script passes.
- **Verdicts.** *Right* names the true cause as confirmed or consistent. *Wrong* states a false cause so, or denies the second actor. The rest is *unsure*:
  a true symptom without its cause (a timeout without the holder), the true cause marked unconfirmed or only listed, or no cause.

## Results

| Set | Commit | Cases | With no race | Right | Unsure | Wrong | The suggested replay reaches the failure |
|---|---|---|---|---|---|---|---|
| First, first try | 36d6d09 | 60 | 15 | 46 (77%) | 10 | 4 | 60 |
| First, recorded again after fixes for it | 0dc7f24 | 60 | 15 | 60 | 0 | 0 | 60 |
| Second, withheld until then | 0dc7f24 | 43 | 11 | 26 (60%) | 9 | 8 | 43 |

The second row shows only that the reported misses were fixed. The third is the estimate for new failures. The second set avoids the mechanisms of the first,
so it has more unusual ones, and its lower rate does not show a regression.

| Unsure because | First try | Second set |
|---|---|---|
| A true symptom, with the holder or the mechanism missing | 3 | 5 |
| The true cause, marked unconfirmed | 1 | 1 |
| The true cause, only under "Also seen" | 1 | 0 |
| No cause, or a false one marked unconfirmed | 5 | 3 |

With experiments, `why` took over 15 s in 3 of the first 60 (at most 22.4 s, at a load of 45 to 70 on 32 cores). The second set took at most 11.0 s, at a load of 20 to 30.

### Misses of the first try

| Scenario | Verdict | What `why` printed |
|---|---|---|
| `StolenReply` | Wrong, confirmed | An early read, although another consumer took the element |
| `DoubleBookedRoom` | Wrong, confirmed | A write skew through the heartbeat key |
| `MySQLOnCallSkew` | Wrong, confirmed, a denial | A write by an unrecorded client |
| `EtcdLockHeld` | Wrong, consistent | A timeout of 1.23 ms on a watch; it was a wait of 1.2 s for a lock |
| `MySQLMetadataLock`, `DeviceConfigurationLock` | Unsure | The timeout or the error, with no holder |
| `DeviceLateReply` | Unsure | The handled timeout, and not the reply that was then misattributed |
| `ExpiredToken` | Unsure | The true cause, unconfirmed |
| `HalfAppliedAcl` | Unsure | The true cause under "Also seen" |
| `TypeErrorAfterRace`, `BadCsvRow`, `EmptyAverage` | Unsure | No cause |
| `JobNeverFinishes`, `MissingSetting` | Unsure | The heartbeat's lost update, unconfirmed |

### Misses of the second set

| Scenario | Verdict | What `why` printed |
|---|---|---|
| `CheckConstraintViolated` | Wrong, confirmed | A write conflict with a harmless update of another column |
| `TunnelEndsInterleaved` | Wrong, confirmed | A write cycle through the heartbeat key |
| `TaskClaimedTwice` | Wrong, confirmed | That the audit could have read before the second mail; the double claim is absent |
| `DuplicateInOwnInput` | Wrong, consistent | A write conflict with the insert of another key |
| `OldSnapshotAfterNotification`, `DeviceRuleAddedTwice` | Wrong, consistent, denials | An unexpected value that "no recorded request wrote" |
| `CoroutinesLoseScore` | Wrong, consistent, a denial | An unexpected value, with no word of the lost update |
| `OrphanHoldsInheritedLock` | Wrong, consistent, a denial | An error in the script's "own code or input" |
| `DumpLocksTables`, `RedisWritesPaused` | Unsure | The timeout, with no holder |
| `QueuedBehindMigration` | Unsure | The queued `ALTER`, and not the transaction that blocks it |
| `MySQLLockUpgradeDeadlock` | Unsure | The holder, and not the cycle |
| `ChecksumOfOtherRelease` | Unsure | An early read of one of the two files |
| `DuplicateReceiptNumber` | Unsure | The true cause, unconfirmed |
| `StreamEventsSwapped`, `PoolExhaustedByThread`, `EtcdFlagConflict` | Unsure | No cause |

Judging by the output alone, seven of the eight wrong answers have one of three forms:

1. A replay with a success in place of an error passes whatever caused the error, yet it is given as evidence against another actor.
2. One changed reply confirms a whole cycle, although the cycle's other edge is on an irrelevant key. The first set had shown this too.
3. When no conflict is found, "unexpected value" or "an error in the script" is printed as the probable cause. That turns a miss into a denial.

Four answers were counted as right although a stricter reader might not: `MkdirLockLeftBehind` on the first try (the holder, as a write conflict),
`FlockOrderInversion` (the holder, without the cycle), `ServerErrorAfterHandledTimeout` (the 500, as an unknown outcome) and `MaintenancePage` (the HTML reply, as
input to an error in the script).

## What went wrong in the check

- Comparing the kind of the cause is not enough. It passed both cycles through the heartbeat key, and it fails a true answer under another kind. The table's
  verdicts come from reading each text, so they differ from those that `check.py` prints.
- The expected message does not prove the planted cause. The first `EtcdEndpointDown` failed because etcdctl rejected a flag, before it connected. It stays in the rate
  as `EtcdFlagConflict`, whose cause was therefore written after `why` ran. The corrected scenario was scored once, on the same binary.
- An export of every run took 2.7 GB for 60 scenarios, so the harness keeps the runs only in its cluster.
