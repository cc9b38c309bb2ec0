# Checking a fix

## Problem

An engineer who has found a race adds a lock or a retry, and cannot learn whether it works. A replay diverges at the first new request, for true and false
fixes alike. A prototype had shown that a proxy which holds requests can search the orders of two scripts in seconds. It called an expiring lock and a `flock`
across hosts fixed, ran in real time, and passed TLS through undecoded. A wrong `fixed` is the worst result, so each decision below errs toward more conflicts.

## The search

| Option | Result |
|---|---|
| Only the recorded order, or a bound on reversals | In the prototype, a bound of 2 accepted a late `WATCH` and a lock of two requests |
| Depth-first partial order reduction with sleep sets | Not built. It needs stable names for threads and children, and scripts with random sleeps break its tree |
| A queue of prefixes, with each step identified by a hash of its past | Chosen. It tries the fewest reversals first, and a change of the conflict relation only recomputes the queue |

A transition is named by the step that enabled it, so threads, pools and the children of a shell need no identity. The prototype cut each prefix at the second step of the
race. The argument for completeness needs the later unaffected steps too, so the prefix has them. `TestSearchReachesEveryFinalStateOfEveryInterleaving` compares the final states with
those of all interleavings of 400 random programs. It found one fault: a long prefix that withheld a script counted as a livelock, which lost states in 4 programs.

**Polling.** Each reversal of an unlock and the poll after it adds one failed poll, without end. The prototype stopped at ten, which accepts "try 50 times, then go on".
That reversal now runs the poller alone for 128 polls with growing sleeps. If it never leaves the loop, further iterations are removed from all traces. A polled lock
of two scripts takes 4 orders and 2 such tests.

**Conflicts.** Decoded keys hide conflicts in applications (`GET /free`, `PUT /owners/a`), and "each write conflicts with everything" grows fast. So such a pair
conflicts until both of its orders have run with unchanged replies. Two writes to applications conflict as long as the scripts have at most seven, since only `--assert` might see the difference.
The model test also runs with every conflict hidden from the keys. This rule is the main cost for longer scripts. For two scripts of ten SQL statements with `FOR UPDATE`:

| Rule | Result |
|---|---|
| A reply that ever varies conflicts with every write | Unfinished after 97 attempts |
| A reply may vary with its direct conflicts, and plain inserts may commute | Chosen. 122 attempts, 82 s beside other work |
| Also, constant replies in the two serial orders suffice | 80 attempts, 46 s. Rejected: it fails the model test, since a hidden lock is free both before and after the other script |

**Timers** are transitions that fire only if nothing else can. One that fired is a sleep, and reversals then move it earlier. One that never fired is a timeout, and is not
tried unless its thread waits for a lock. This needs no rule to tell the two apart in an event loop. Paramiko's 100 ms tick first made a true fix endless (44 attempts when
stopped). Dropping timers that lead to no request gave 8 attempts.

## Virtual time

| Option | Result |
|---|---|
| Offsets in the shim | No room in the C budget |
| Seccomp notification | It cannot change the timeout of `poll`, which is in a register, so the supervisor would have to emulate readiness |
| `ptrace` behind a seccomp filter | Chosen. It removes the timeout, interrupts the call when that is due, and hides the vDSO at each exec |

## When the scripts are blocked

Two equal readings of `/proc` with every thread in state S are not enough, although that was the prototype's rule. A thread enters S before it tests its condition.
On a loaded virtual machine that gave false hangs and a false timeout within a few dozen attempts. A thread now also has to have left its processor as often as it arrived.

TLS and SSH end in the proxy, since every round trip of a passed-through handshake would conflict with every other. Their goroutines use only queues in memory,
so one dump of the goroutines shows exactly whether they are idle.

An idle service that owes a reply may wait for a lock or sleep, and nothing outside it shows which. This is the one use of real time: 1 s, once for each kind of request.

## Cost

The workload is a Redis lock of two Python scripts, on three cores of a busy virtual machine. Each row is one to three runs, and includes the rows above.

| Change | Time per attempt, with the check's own start |
|---|---|
| Every attempt recorded | 1.0 to 1.4 s |
| The filter skips the shim's own calls and queries of open files | 1.1 s. It halves the stops, from 6,700 to 3,300 |
| Sampling `/proc` less often during long steps | 0.7 to 0.8 s |
| Only the failing attempt is recorded, by repeating its plan | 0.45 s |
| Tracer and scripts on one processor, and a blocking `wait4` | 0.27 to 0.32 s |
| A timer slack of 5 ms for the runtime's monitor thread | No gain in three alternating runs; removed |

The first guess was that the agent's hashing dominated. It was the context switches: `strace` adds 138 µs to each call across processors there, and 26 µs on one.

## Wrong verdicts on the way

The variants of `test/check` were written with the search and are model-labelled, so they are no independent test. At their first run four were wrongly `fixed`:

| Variant | Cause |
|---|---|
| `SET NX EX` | Its action has no "lock", so the key counted as a cache. The kind of its operation now decides |
| Two locks that give up | Without `--setup`, a key that only the edit uses was left by an earlier check, so later attempts silently did something else. New keys now repeat the attempt, and a prefix verifies the effect of each step |
| `flock -w 30` without a test of its status | The timeout of a blocked call was never tried |

Later trials with other clients found three more:

| Script | Wrong verdict | Cause |
|---|---|---|
| `GET_LOCK` without a test of its result | `fixed` | The server's timeout never ended. It is now sent as 0 once |
| `nc -N`, which reads again before a retry | `fixed` | The end of the server's stream reached a client whose reply was withheld, so the late request preceded the read |
| `timeout 1.5 ssh` with an idempotent command | `still_fails` | A reversal moved the timer of `timeout` before the request. A timer now follows the requests that it waits for |

## Selecting scripts of other runs

Eight new bugs with 32 fixes (docs/check.md has the method) gave 8 verdicts that were not right, all from one assumption: that the steps of `why` are the racing scripts.
Below `confirmed` they are leads. They included a writer from before the data was reset, or lacked a racer, and the audit then failed in every order, which also satisfied the control.

| Option | Result |
|---|---|
| Run the whole causal set | Not built. It spans resets of the data that no recording shows |
| Let the attempts choose among candidates: the steps of `why`, and groups that overlapped | Chosen. A candidate is dropped if its unedited scripts never fail, or if no attempt passes even serially |

Two hosts that reach one database at the same loopback address are still not linked. That verdict is now `inconclusive`. With a routable address all four were right, also before the change.

## Limits that gave wrong verdicts

| Case | Before | Options | Chosen |
|---|---|---|---|
| Go on after 300 tries | `fixed` | A higher limit for all makes every polled lock slower, and some bound is always higher | Numbers in the edited files raise the limit, and the scope states it. The tutorial's unchanged `range(3000)` made its test take 60 s, so unchanged lines count only up to 1,000 |
| An ignored `lock_timeout` of 30 s | `fixed` | A cancel request gives another error code. A hidden `SET` before the statement must be undone, and must know the scope of `SET LOCAL` | The script's own setting becomes 3 s, at the same length, only in the attempts that end the wait |
| A race on a variable whose sleep the edit removes | `fixed` | Scheduling memory accesses is out of reach | `inconclusive` if the control has threads and no other race. Otherwise the scope excludes it |
| A race in a handler | `fixed` | A note in the scope left the verdict wrong. `inconclusive` for every application would cover most true fixes. Stepping the service's threads with `ptrace` would be exact, but takes control of a process that is not ours | Racing requests are also sent together, six times if they may share a handler. That found a window of 50 ms, and one of a single file write |
| A lifetime that no message states | `fixed` | From outside, such a lock equals one that never expires. Patching the service's vDSO would leave it with a wrong clock | One pause of 33 s in real time for each lock, after everything else, doubling over six polls so that a short lease is cheap. If the waiter gets through, the search starts again with a pause at every wait |
| An ignored timeout of the server's configuration | `fixed` | MySQL's 50 s are too long to wait for | A hidden statement lowers it to 3 s before the session's first statement. Later, PostgreSQL's query would take the transaction's snapshot |
| A number of tries in a configuration file, an argument or the environment | `fixed` | As above | The inputs of a script that polled to the limit are searched too |

## Slow services

A device that sleeps for 1.3 s after its echo, for 7.5 s before a reply, or for 1.5 s before 15% of its replies made a true lock `still_fails`: the client's virtual timeout overtook the reply.
A longer constant would slow down every lock and only move the threshold. The silence is now a hypothesis. It stands if the reply arrives in a step that released something, and if that kind of request
has been answered in less time than it has been silent. The first attempt with a new silence cannot show that, since it includes the confirmation time, so it is repeated.
The true lock is now `fixed` after 62 s with the echo and 159 s with the sporadic delays. With 7.5 s it is `inconclusive` at the default `--timeout`, since each step beside a blocked request waits twice the latency.

## Scripts of ten requests

Two Python scripts and an audit, with a true fix, on three cores. One pair has eleven PostgreSQL statements, and the other ten requests through `requests`, six of which write.
Each row is one run and includes the rows above.

| Change | PostgreSQL | HTTP |
|---|---|---|
| After a swap the scripts take turns, so an attempt tests a diagonal of pairs and not one pair | Unfinished after 446 attempts of 0.56 s | Unfinished; 0.98 s for each attempt |
| A statement in a transaction gets the writes of its commit, and a possible foreign key is no direct conflict | 53 attempts | |
| The next attempts load their modules on other cores, up to their first call with an effect | 0.28 s for each, 15 s | 0.33 s for each |
| With more than seven writes, those to other URLs may commute, also a `POST`, and direct conflicts explain a reply | | 113 attempts, 37 s |

The first guess was that the number of swaps dominated. It was two conflicts with everything: an `UPDATE` whose operations belong to its commit, and an `INSERT` without a list of columns.

No reduction of writes to a black box is sound: ten each have 184,756 orders, and any one may differ. Instead each script is also interrupted before each write.
For two scripts those orders have every feasible combination of two pairs, which a test enumerates. A failure that needs three pairs of unrelated URLs, none of which changes a reply, can be missed.

Taking turns made the model test lose a state. A pair had been swapped where a script happened to write the value that was already there, and then counted as commuting where it wrote another.
A swap now holds only for the same earlier variable replies of both scripts.

The experiments of `why` took 14 s of a check of 22 s, only to select the scripts. They now run only if no selection without them reproduces the failure.

## Properties that no attempt can test

Three limits were only listed after `fixed`, which a CI job does not read: variables of threads, a lock that outlasts the pause, and the skipped orders of more than seven writes.
A lazily created mutex and a lease of an hour were both `fixed`.

| Option | Result |
|---|---|
| `inconclusive` for every process with threads | Rejected. Node and paramiko always have some, which run no code of the script |
| Release the lock for its holder, to imitate an expiry | Not built. Every lock that is needed then fails, so it decides nothing |
| `inconclusive` unless `--assume` states the property | Chosen. True fixes with a mutex or a device's lock now need the flag too |
| Run the skipped orders of writes | Chosen, for up to 64 more attempts. Six writes of each script under a lock are then covered. Without a lock they are `inconclusive` after 153 attempts instead of `fixed` after 89 |

## The last three exclusions

After `fixed`, the scope still listed three kinds of failure that no attempt shows. Each now makes the verdict `inconclusive` unless `--assume` states it.

| Exclusion | Options | Chosen |
|---|---|---|
| A race inside an application | Trusting `If-Match` and the lock of a device as Redis is trusted would keep more verdicts, but a handler written for one site is no Redis | `atomic-requests` whenever requests to an application race. Every true fix that relies on a handler now needs the flag |
| Threads of a library | Telling the threads apart by their calls fails for the timer of paramiko, which makes none | A list of programs that run no script code in other threads, and two threads for each SSH connection. Any other thread needs `thread-safety` |
| A loop beyond the poll limit | The flag for every polled lock would cover the most common true fix. Comparing the memory of two iterations would be sound, but was not built: an interpreter keeps counters of its own | A search of the scripts' own text for a counter, which also requires a visible endless loop. It is a heuristic: it cannot see a count inside a library |

The counts of verdicts above were taken before this change.

## An audit without its writers

Under load, `why` did not always find the runs of the two updates, so the audit ran alone, on the wrong count that it had read. A true fix was then `still_fails`.
A failure that needs neither a race nor a fault, and recurs on values from the recording, is now `inconclusive`. With `--setup` it is still the code's own failure.

## A blind trial

Eight bugs with 32 fixes were written from the manual alone, and checked with the build of `07b4ded5`. **30 verdicts were right (94%, against a target of 95%), and none was a wrong `fixed`.**
Two true fixes were `inconclusive` at the default `--timeout`.

The truth is model-labelled, and was tested natively against the same servers. A proxy delayed requests at random, sometimes beyond the lock's lifetime or the client's timeout.
The shell scripts slept at random in a `DEBUG` trap, and for the write skew a trigger slept in each `UPDATE`. Each true fix passed 20 runs, and each false one ran until it failed.
The HTTP and SSH cases had `--assume atomic-requests` from the start, and the latter also `no-lock-expiry`.

The times are no benchmark. Up to eight checks and the native runs shared three cores of a busy machine.

| Bug | Fix | Truth | First verdict | Seconds |
|---|---|---|---|---|
| Lost update in a shared, cached module; Redis, no `--setup` | transaction helper | True | `fixed` | 13.3 |
|  | lua compare and set | True | `fixed` | 20.7 |
|  | watch after read | False: run 4 failed | `still_fails` | 18.3 |
|  | read back | False: run 3 failed | `still_fails` | 22.4 |
| A Redis lock expires | fence with watch | True | `fixed` | 116.5 |
|  | decrby under lock | True | `fixed` | 42.7 |
|  | longer lifetime | False: run 4 failed | `still_fails` | 65.8 |
|  | renew before write | False: run 40 failed | `still_fails` | 118.1 |
| Trunk VLANs over SSH, paramiko | netconf lock | True | **`inconclusive`** | 306.1 |
|  | flock | True | `fixed` | 93.8 |
|  | verify and retry | False: run 2 failed | `still_fails` | 20.5 |
|  | lock file is collected | False: run 5 failed | `still_fails` | 34.7 |
| Three bash scripts count in a file | flock | True | `fixed` | 52.5 |
|  | noclobber | True | **`inconclusive`** | 301.6 |
|  | test then touch | False: run 2 failed | `still_fails` | 53.4 |
|  | flock and remove | False: run 47 failed | `still_fails` | 30.9 |
| PostgreSQL row; runs 120 s apart, joined by `seal --runs` | merge in sql | True | `fixed` | 3.6 |
|  | version column | True | `fixed` | 10.2 |
|  | read after scan | False: run 18 failed | `still_fails` | 9.7 |
|  | for update in autocommit | False: run 6 failed | `still_fails` | 6.9 |
| PostgreSQL write skew | serializable | True | `fixed` | 13.2 |
|  | advisory lock | True | `fixed` | 26.1 |
|  | advisory lock in snapshot | False: run 4 failed | `still_fails` | 17.6 |
|  | one statement | False: run 4 failed | `still_fails` | 12.7 |
| A `POST` is retried after a timeout | idempotency key | True | `fixed` | 15.3 |
|  | put by name | True | `fixed` | 19.6 |
|  | list before retry | False: run 2 failed | `still_fails` | 16.3 |
|  | key for each try | False: run 1 failed | `still_fails` | 11.8 |
| Redis cache of a PostgreSQL row | fill with nx | True | `fixed` | 29.2 |
|  | validate after fill | True | `fixed` | 31.9 |
|  | delayed second delete | False: run 29 failed | `still_fails` | 20.9 |
|  | watch missing key | False: run 11 failed | `still_fails` | 32.6 |

| Miss | Cause | Result |
|---|---|---|
| The NETCONF lock | A client's hello has no reply, but counted as a request that waits, and as an undecoded write. That added 56 faults, and orders that conflict with everything | A hello that answers the server's is complete at once: `fixed` after 46 orders and 187 s. It also conflicts with nothing: 10 orders and 107 s, of which 33 s are the pause. These are single runs under varying load |
| The lock file of three shell scripts | Each try is a `stat`, an `open` and a sleep, and the search orders those of three scripts | Open. It had run 484 orders after 220 s |

A further fix, written after the trial, polls the lock with ncclient. Each try has a new message ID, so a NETCONF request is now identified by its decoded form, as an HTTP request is.
That did not suffice for ncclient, whose thread sends at the ticks of a timer. Its verdict stays `inconclusive`.

The test of the NETCONF lock showed a wrong `still_fails`. While the other script polled, the holder's `recv` with `settimeout(30)` raised `TimeoutError`.
Paramiko subtracts the elapsed wall time after it wakes, even if data has arrived. No timer had fired: the monotonic clock is per script, but the wall clock is shared.

| Option | Result |
|---|---|
| Always a wall clock for each script | Not built. A deadline stored in a form that is not detected would seem to have passed, or not, in attempts that are right today |
| Hide the jump from the first reading after a wait | Not built. It fits paramiko, but not a deadline around several waits |
| Hide it until the other script writes | Not built. A failed poll of a device may write, and a long sleep before a write has the same effect |
| Repeat a failed attempt that read a jump of 50 ms or more, with a wall clock for each script | Chosen. Attempts that pass cost nothing. A third run, once for each message, must fail again, since a random failure may pass by chance |

With a client that waits on a queue, the true lock was `still_fails` and is now `fixed`. An edit that undoes its write after the timeout is `inconclusive`.
