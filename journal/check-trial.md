# A blind trial of `check`, and the orders that its search missed

All labels are model-labelled. All times are single runs on four cores of a busy machine. The targets are for eight.

## The blind trial

Eight bugs with two true and two false fixes each were written from the manual, before their author had read the code or the tests.
Native runs paused each script at marked lines, in every combination, or dropped, muted or delayed a request in a proxy. Each false fix failed there, and each true one passed its 2 to 6 schedules.

Each edit came from a git checkout. The only flags were `--assert`, `--setup` for PostgreSQL and the device, and `--live` for the device. Redis and PostgreSQL were private servers, and nothing was assumed.

**All 32 verdicts of the first try were right.** Every `fixed` took at most 32 s, against a target of 60 s. 14 of 16 `still_fails` took at most 10 s, and the two with an expiring lock missed that. Each cell has the attempts and the time.

| Bug | True | True | False | False |
|---|---|---|---|---|
| A lost update in a module that is loaded from its `.pyc` | `WATCH`: 25, 8.3 s | a new Lua file: 17, 5.2 s | a late `WATCH`: 5, 3.7 s | a lock for each script: 4, 3.1 s |
| A 40 s compaction, another run's write after 30 s, and a third run's audit | `WATCH`: 6, 4.8 s | a lock: 8, 6.9 s | a second read: 6, 5.9 s | a busy flag: 5, 6.7 s |
| A Redis lock expires | a fence in Lua: 86, 23.3 s | `WATCH` of the data: 136, 32.0 s | a test of the owner: 30, 12.9 s | a renewal: 35, 12.1 s |
| A trunk on an SSH device, with paramiko | `flock`: 12, 11.2 s | `O_EXCL`: 10, 14.4 s | verify and repeat: 5, 6.3 s | a lock file that is closed early: 4, 7.3 s |
| Three shell scripts increment a serial | `flock`: 184, 12.0 s | `ln -s`: 72, 7.8 s | `flock` and `rm`: 25, 4.0 s | test and `touch`: 80, 9.5 s |
| Write skew in PostgreSQL | `SERIALIZABLE`: 25, 7.7 s | an advisory lock: 19, 7.6 s | `FOR UPDATE`: 5, 4.7 s | that lock after the snapshot: 5, 5.0 s |
| A retry after a timeout bills twice | a marker in Lua: 6, 1.6 s | a marker in `MULTI`: 8, 2.2 s | a read back: 7, 2.6 s | a separate marker: 5, 2.9 s |
| A consumer sleeps until the producer should be done | `BLPOP`: 4, 4.0 s | `RENAME`: 4, 3.9 s | a deadline: 10, 6.5 s | a stable length: 4, 2.9 s |

The last time of the shell scripts was taken beside a build.

## Edits that were written after reading the code

The trial found nothing, so nine more edits aimed at conditions in the code. They are no sample of real fixes. Four of the eight false ones were called `fixed`.

| False fix, which failed natively | Before | Cause | Now |
|---|---|---|---|
| A lock with `SADD` and `PEXPIRE` | **`fixed`** | Only a key with a conditional write counted as a lock | `still_fails` |
| A busy flag with `SETEX` | **`fixed`** | The same | `still_fails` |
| `find -mmin` removes an old lock before the polling starts | **`fixed`** | A modification time is a stored time that no write shows | `still_fails` |
| The scripts take a lock, and the edit of a library in another directory gives it a time to live | **`fixed`** | Only one directory of a checkout was taken, and the other edit was ignored | `still_fails` |
| A lock with `GETSET` and `PEXPIRE` | `inconclusive` | Each failed try counted as a new write, so the loop was never taken for polling | `still_fails` |
| Locks with `HSETNX`, and two with keys that a Lua script does not declare | `still_fails` | | |

Letting every key with a time to live expire was not built. It would fail each script that stores its result with one. A key now also counts as a lock if its writer removes it and another script uses it.
That is known only later in the attempt, so the expiries are added at its end.

The age of a lock file is tried only if the scripts' own text reads modification times. Bash reads the wall clock at its start, so every lock of a shell script would otherwise pay for it: two scripts that poll `mkdir` took 30 attempts with an expiry besides their 10 orders.

## The search with expiries and faults

The model test had neither. It now has an expiring lock with a fence, a lost reply in its three forms, and scripts that remember a failed try. It compares the final states with those of every interleaving, and found two gaps.
Both came from pruning a reversal that seemed only to make a polling script fail once more.

| Missed order | Fix |
|---|---|
| A script fails, the lock expires, and the script acquires it before the old holder's next use of the key | Such a reversal is no longer pruned |
| Two scripts both wait, and acquire the lock in the other order. The retry races only with the release | The retry is also moved before the acquisition of each later holder |

Either hides a failure only if a script acts differently after it has waited. With both fixes, 1,500 models reach all their 26,664 final states.

| Attempts | Before | After |
|---|---|---|
| The fence in Lua | 86, 23 s | 94, 25 s |
| `WATCH` of the data under a lock that expires | 136, 32 s | 199, 49 s |
| Three scripts poll `ln -s` | 72 | 127 |

The searches thus became longer and not shorter. That was accepted, since a missed order can be a wrong `fixed`.

## Pruning expiries and faults

The plan was to prune expiries and faults at steps that are independent of the lock or the request. That was a wrong guess: none is left to prune.
An expiry is injected only after a step that uses its key, and it and a late request move only by races. A test now shows that 40 independent steps take as many attempts as 4.
The 1,500 models need 227,662 attempts for 220,790 inequivalent traces, and the fence in Lua 94 for 84, so an optimal reduction of this kind would save at most 3% and 11%.

| Further option | Why it was not built |
|---|---|
| Drop the traces that differ by a failed try | It loses failures. The two gaps above were of this kind |
| Let a read commute with a write if its reply is equal in both orders | That holds only in one state, so both orders still run there. Pruning the subtrees needs another proof than that of this search |

## Repeats

The export of the three cron runs was checked 20 times with the lock and 20 times with the busy flag, without a cluster and with `--junit`. The two series shared four cores with each other and with further checks.
Each series had one verdict, one scope, one number of attempts and the same counts in its JUnit files.

## Attempts on the fleet's workers

They are not built. The local cores are the limit: the fence in Lua used 87 s of processor time in 26 s on four cores. By `perf`, 64% of it was in the scripts and 32% in the supervisors.
But each `fixed` of the trial met its target on half of the stated cores, and the two slow `still_fails` had only 30 and 35 attempts. A worker would need the same interpreters, libraries and servers as the user's machine,
and would run `--setup` and `--assert` outside a sandbox, which no role of a worker allows today.
