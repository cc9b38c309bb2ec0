# Parallel attempts, private servers and wrong verdicts of `check`

All times are from four cores of a machine whose other cores were busy. The services are local, as in use.

## Wrong verdicts

**A script that starts during a long sleep.** A timer conflicted with no reading of the wall clock, so one attempt stood for both orders, and it happened to have the early reading.

| Option | Result |
|---|---|
| Each sleep writes the wall clock | Not built. It multiplies the orders of all scripts that log |
| Each stored timestamp is a lease, and ends by a jump of 49 h | Not built. It fails a script that never holds its lock that long, and misses other encodings |
| A probe for each sleep: the same trace, with the timer directly after its past | Chosen. It is needed only if another script reads the wall clock and uses something from before the sleep. `fixed` became `still_fails`, after 24 attempts |

**"a hangs; b hangs" for the NETCONF lock.** Five checks at once showed it in three. The holder exited at a jump of the wall clock, which is excused. The simulated router kept the lock of the ended session, against RFC 6241, and `--setup` did not release it.
The next attempt then hung. The router now releases the lock. Since a user's `--setup` can have the same fault, a failure that follows a stopped script now counts only if an order that has passed still passes.

**A timeout that a script handles.** An attempt that passes after a jump is repeated without it, once for each history of a script. A difference makes the verdict `inconclusive` and not `still_fails`, since the jump is real if the script waited for the sleeper.

**Counted tries.** The search of the text now also finds recursions, loops whose sleep is in a function, busy loops over a list, and retry libraries. A `while` loop counts as the polling one only if it can sleep.
Requiring `--assume endless-polling` for every polled lock would close the rest, and make most true fixes `inconclusive`. That was not done.

## Parallel attempts

| Option | Result |
|---|---|
| Batches of plans, whose traces are all added | Not built. The attempts, and so the first failure and the scope, would depend on the number of cores |
| A sequential search, whose next plans idle workers execute in advance | Chosen. A result is used only for an equal plan with equal shared files and waits |

A worker needs its own services, so this applies to the servers that `check` starts. They listen on Unix sockets in private directories: on a loopback port, any local user would be a superuser of PostgreSQL.

Two Python scripts of 13 Redis requests, with a lock that expires and a `WATCH` of it, need 143 attempts in each case. The first two rows alternated.

| | `fixed` |
|---|---|
| Before, with `--live` | 23.8 s, 23.4 s |
| Four jobs | 13.6 s, 13.1 s |
| One job | 22.8 s |

The gain is below four, presumably because one job already starts the next interpreters on the other cores. For the pruning of expiries and for the fleet's workers, see [the trial](check-trial.md).

PostgreSQL is not seeded. A recording shows neither constraints nor triggers, and a verdict on a guessed schema could be a wrong `fixed`.

## Searches that did not end

| Scripts | Cause | Before | After |
|---|---|---|---|
| Three poll with `mkdir` | A refused call counted as a write | Not finished after 88 orders | 29 orders, 13 s; 7 s with the script of the test |
| Three poll with `set -C`, a `stat` and an `open` | The same, and a try can fail in two ways | Not finished after 484 orders | 476 orders, 68 s beside another check |
| Two poll with ncclient | Its thread sends at a tick of 0.1 s, and a race decides whether a request needs one | Prefixes diverged | 10 orders, 73 s. A tick is now part of the step before it |

Dropping each complete failed try from a trace would remove most of the 476 orders. It was not built, because a script may remember that it has waited.
