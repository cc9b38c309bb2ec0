# Checking why on failures that it was not built around

## The problem

`why` had been scored on its author's examples, and then stated wrong causes with confidence on other failures. The target is 90% right on the first try,
no wrong cause stated as confirmed or probable, and no denial of a real race. Only the eighth set meets it on the first try, and by the smallest margin.

## The method

`testbed/whycheck` plants failures in scripts that use redis-py, psycopg2, SQLAlchemy, PyMySQL, requests, SQLite, curl, psql, etcdctl, flock, threads and children.
Redis, PostgreSQL, MariaDB and etcd are real. The HTTP service and the line-based device are small servers in the harness. The scenarios were written from the
user documentation, without reading the code of `why`. Each docstring states the true cause and was written before `why` ran. All labels are model-labelled.

```sh
make build
/usr/bin/python3 testbed/whycheck/check.py --output-directory DIR --set 'eighth_*'     # a few minutes, as root; DIR/report.txt has the answers
```

It needs the Debian packages of those clients and servers, and it is not part of CI.

- **Order.** Scripts sleep until slots of the wall clock, 250 ms apart. A barrier over a pipe or a key would have put the planted order into the recording.
  The cost is that conflicting requests lie further apart than in most real races, which makes their order easier to infer. The runs are also small.
- **Noise.** Every script takes part in a harmless lost update, and every Python script handles a 404 and a refused connection. In about half of the scenarios each sleep of a Python
  script is inside another unlocked update of a heartbeat key, which the concurrent scenarios share.
- **Planting.** A recording counts if `main` fails with the expected message and every other script passes.
- **Control.** `--validate` records each scenario without running `why`, then runs `main` unrecorded and without its competitors. It must pass if the scenario
  has a race, and fail with the same message if not. A scenario that needs its writer, such as an early read, keeps it and shifts its slots into the safe order.
  `NAME.log` has the exit status and the end of the standard error of every script in every attempt.
- **Grading.** `DIR/report.txt` has the true cause and the complete output of `why` for each scenario.
- **Verdicts.** *Right* names the true cause as confirmed or consistent. *Wrong* states a false cause so, or denies the second actor. The rest is *unsure*:
  a true symptom without its cause (a timeout without the holder), the true cause marked unconfirmed or only listed, or no cause.

## Results

| Set | Commit | Cases | With no race | Right | Unsure | Wrong | The suggested replay reaches the failure |
|---|---|---|---|---|---|---|---|
| First, first try | 36d6d09 | 60 | 15 | 46 (77%) | 10 | 4 | 60 |
| First, recorded again after fixes for it | 0dc7f24 | 60 | 15 | 60 | 0 | 0 | 60 |
| Second, withheld until then | 0dc7f24 | 43 | 11 | 26 (60%) | 9 | 8 | 43 |
| Third, withheld until after fixes for the second | 2b89c98 | 32 | 8 | 11 (34%) | 14 | 7 | 32 |
| Fourth, after [mutating inputs](decisive-inputs.md) | fa813e9 | 60 | 15 | 39 (65%) | 11 | 10 | 60 |
| Fifth, after [the wait-for graph](waits.md) and following symptoms back | e98d267 | 60 | 15 | 42 (70%) | 12 | 6 | 59 |
| Sixth, after looking at a whole device | c431a57 | 60 | 15 | 50 (83%) | 5 | 5 | 60 |
| Seventh | e388ced | 60 | 15 | 51 (85%) | 7 | 2 | 59 |
| Eighth, graded by its author | 118b358 | 60 | 15 | 54 (90%) | 6 | 0 | 60 |

The second row shows only that the reported misses were fixed. Every other set was unseen when it was scored, and the misses of all but the eighth were then worked on. The second and third sets avoid the
mechanisms of the earlier ones, so they have more unusual failures. From the fourth on, each is a sample of what its author took to be common, so mechanisms recur. The fourth and fifth
have one author, and so have the sixth and seventh. Those four were graded by the author of the changes to `why`. Where no replay is suggested, SQLite in WAL mode had left a gap.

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

### Misses of the third set

The third set has failures of network management scripts, and adds real sshd, snmpd, dnsmasq, nginx, git and rsync. It avoids the mechanisms of both earlier
sets, so its rate is not comparable with theirs. It was scored once, and the verdicts are model-labelled. Of its 17 timeouts, 6 were right, 9 unsure and 2 wrong.
Of the 8 cases with no race, 2 were right, 5 unsure and 1 wrong. No wrong cause was marked confirmed. `why` took at most 9.5 s, at a load of 60 to 100.

Before `why` ran, each `main` was run without its competitors as a control. It passed in 22 of the 24 races, failed in the two early reads, which need their
writer, and failed in all 8 cases with no race. A 33rd scenario was removed at that stage, because snmpd rejected its SET even with no conflict.

| Scenario | Verdict | What `why` printed |
|---|---|---|
| `EtcdPrefixDeleteTooWide` | Wrong, consistent, a denial | An unrecorded client, although it searched the run with the range delete |
| `SharedCandidateDiscarded` | Wrong, consistent, a denial | An unrecorded client; the `discard` is recorded |
| `PrefixListReadDuringRebuild` | Wrong, consistent, a denial | The device's correct reply, with the true cause under "Ruled out" |
| `GitIndexLockedDuringHook` | Wrong, consistent, a denial | Polling of `.git/config`, which "no recorded script changed" |
| `ReservedVlanRejected` | Wrong, consistent | An unrecorded client, with the rejected `set` as the last known value |
| `InterfaceInsertWaitsForDeviceRow` | Wrong, consistent | ENOENT on `protocol.pyx`, which Python opened to print the traceback |
| `SqliteDeviceRenamed` | Wrong, consistent | An ignored error reply to `show version` |
| `ConsoleLineOccupied`, `FirmwareMirrorConnectionLimit`, `PollersExhaustConnectionLimit` | Unsure | The timeout or the error, with no holder |
| `ConfirmTimerExpiresDuringLockWait` | Unsure | The rejected `confirm`, and not the lock wait before it |
| `SecondLoginRevokesSession` | Unsure | The 401, and not the other login |
| `DNSForwarderDown`, `PagerHidesPrompt`, `NotificationHeldByOpenTransaction` | Unsure | A `poll` or `pselect6` that timed out, with no request |
| `ChildBlockedOnFullPipe`, `ReservationAppendedToReplacedFile` | Unsure | An error in the script, unconfirmed |
| `LookupBeforeRegistration`, `RemoteLockHeldOverSSH`, `SSHKeyRetired`, `TemplateNeedsPrimaryAddress` | Unsure | No cause |

Four of the seven wrong answers rest only on being "the last thing that the script learned". The other three cite a replay with another value in the last
reply, which passes whatever caused that reply. Three answers were counted as right although a stricter reader might not: `GitPushBehindRemote` (the other push, as a
phantom read of a lock file), `SlowPollOverwritesRepair` (the write, without its stale read) and `FirewallRuleIndexShifted` (the insert, without the DELETE).

## What went wrong in the check

- Comparing the kind of the cause is not enough. It passed both cycles through the heartbeat key, and it fails a true answer under another kind. The table's
  verdicts come from reading each text, so they differ from those that `check.py` prints.
- The expected message does not prove the planted cause. The first `EtcdEndpointDown` failed because etcdctl rejected a flag, before it connected. It stays in the rate
  as `EtcdFlagConflict`, whose cause was therefore written after `why` ran. The corrected scenario was scored once, on the same binary.
- An export of every run took 2.7 GB for 60 scenarios, so the harness keeps the runs only in its cluster.

## After the third set

Three of its seven wrong answers named an unrecorded client as the probable cause, where a recorded request had made the change or nothing had changed. That finding
rests on the absence of a decoded write, so it is now always unconfirmed. This was not scored again, and the causes of those three are still not found.

## Wrong answers of the later sets

| Set | Scenarios | What was wrong in the model |
|---|---|---|
| Fourth | `EtcdShellLostUpdate`, `RedisStaleCacheFill`, `MariaVersionCheckIgnored`, `MariaDeadlockSwallowed` | A stand-in answered a changed request as recorded, so the true cause was ruled out and its symptom named |
| Fourth | `DeviceConfirmationPrompt`, `DeviceHostnameChangesPrompt`, `AgentRefusesUntilDeadline`, `RestChangeLockHeld` | Waits were matched by service, and not by what was outstanding |
| Fourth | `DownloadStalls`, `SymlinkSwitchedMidDeploy` | A mutation passed by ending the script early; a replaced link was no write of the path |
| Fifth | `PgBothUplinksDrained`, `BgpNeverEstablished`, `PgDeleteReinsertRead`, `SqliteCheckThenInsert` | A decisive value that no request wrote was taken for one that no script influenced |
| Fifth | `RestJobSuperseded`, `PgRoleConnectionLimit` | Status 202 counted as an error, and a full pool as a deadlock |
| Sixth | `SubnetSwapLosesComparison`, `EtcdMemberListOverwritten` | A library's look for an optional file was the last thing learned |
| Sixth | `OperatorEditsIntentDuringPush`, `IndexBuildBlocksEvents` | A bystander in another database was blamed for what an unrecorded client did |
| Sixth | `SnmpRowIndexCreatedFirst` | A success in a protocol whose framing is not known was ignored by the client, which refuted the true cause |
| Seventh | `OwnLeaseExpiresUnrefreshed`, `SshUploadReadBeforeComplete` | An idle thread at exit counted as a timeout; `known_hosts` counted as part of a request |

## Misses of the eighth set

It was scored at a load of 150 to 505 on 32 cores. Three answers that count as right are partial or have an unfitting heading; without them the rate is 85%.
With 60 cases, the 95% interval of 90% reaches from about 80% to 95%, and that of no wrong answer up to 6%.

| Scenario | What `why` printed |
|---|---|
| `ApprovalSweptBeforePoll`, `ImageAndDigestReadMidRelease` | An unconfirmed cause, since the time for experiments ran out. The first was the true one |
| `NightlyTableCopyBlocksWriter` | The timeout. The holder was not recorded |
| `OperatorOverwritesSnmpLocation` | An error in the script, unconfirmed. The writer was not recorded |
| `NeighborRegisteredBetweenCheckAndInsert`, `WorkOrderClaimedByTwoDispatchers` | The other script, without the check that had gone stale |

The sets `waits_*` of `testbed/whycheck/sets.toml` hold 139 more failures, which the author of the wait-for graph wrote in batches to find its gaps. 72% of them were right on the first try; see [waits.md](waits.md).

## All scenarios, scored again

565 scenarios were recorded once at `c29e9c5`. The others could not be planted, mostly for lack of PHP and of Perl's database drivers. Both builds explained the same recordings with `--experiment-timeout 40s`.
The table compares only the kind of the cause with the model-labelled one. None of these scenarios was unseen.

| Build | An expected kind | Another kind | Unconfirmed or no cause |
|---|---|---|---|
| `c29e9c5` | 467 | 88 | 10 |
| After the fixes of [bystanders](bugs/why-names-bystander.md), [refutations](bugs/why-rules-out-true-cause.md) and [polls](bugs/why-misstates-polls-and-rollbacks.md) | 470 | 88 | 7 |

No answer lost its expected kind, and five went from `confirmed` to `consistent`. The texts that changed and those with an unexpected kind were read; the others were not checked sentence by sentence.
`EtcdShellLostUpdate` still names only the symptom, and `ImageAndDigestReadMidRelease` a harmless race as `unconfirmed`.

## With the wait scenarios

636 scenarios were recorded once at `0a5ccfe`. Two could not be planted. Three more are left out, since each shares its class name, and so its recording, with another scenario.
Both builds explained the same 633 recordings with `--experiment-timeout 40s`, on four cores of a busy machine.

| Build | An expected kind | Another kind | Unconfirmed or no cause |
|---|---|---|---|
| `0a5ccfe` | 525 | 92 | 16 |
| `fd0fc661` | 526 | 93 | 14 |

No answer lost its expected kind. `OptionalProbeTimesOutBeforeCheck` gained it. `GitPushBehindRemote` and `GitPushBehindOtherBackup` now name the other push, under another kind than they expect.
Every text that changed was read, and about half of those with an unexpected kind. The others were not checked sentence by sentence.
