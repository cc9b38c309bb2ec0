# False statements of why that the evidence table left

After [the evidence table](why-evidence.md), `why` was tried on new failures with real clients and servers: Redis, PostgreSQL, MariaDB, HTTP, SQLite and git,
and undecoded MongoDB, MQTT, AMQP, memcached and beanstalkd. The grades are model-labelled. An answer is false if any sentence is, or if a wrong cause is `consistent` or `confirmed`.
A true symptom without its cause, and an `unconfirmed` lead, count as unknown. Each row is a first try.

| Failures | Build | Right | Unknown | False |
|---|---|---|---|---|
| 30, written from the manual | `e189544` | 9 | 8 | 13 |
| The same 30 | `19f98bd1` | 11 | 9 | 10 |
| 16 of the cron fleet (3 hosts, 2 keys, 1,407 starts) | `19f98bd1` | 10 | 2 | 4, each with the right cause |
| 20 aimed at the faults found so far | `19f98bd1` | 7 | 3 | 10 |
| 16 more, after reading the code | With the first fixes | 6 | 4 | 6 |

The rate hardly fell with the first fixes, so more false statements should be expected. No new batch followed the last fixes.

## Rules that were restricted

| False statement | Restriction |
|---|---|
| A recorded write was `confirmed` as the source of a value that an unrecorded client or an expiry had made | A cycle that ends in a read needs the value to match, also along increments |
| A write was blamed although it stored the known value, preceded the `WATCH`, or was to another element than the mutated one | Each is excluded |
| A logged error was `confirmed` | A request or a sleep after the message makes it `unconfirmed`. A traceback inside a log record is no end of the script |
| An ignored error became `consistent` because a few mutations of later replies had no effect | It stays `unconfirmed` |
| The word "timeout" in the message went to a heartbeat, a subscription, a blocking pop, an I/O thread or a batch loop | The word no longer lifts their exclusion |
| A lock was "held for 10 s", of which 5 s were the holder's own wait; or held after `ROLLBACK TO` | The time counts from the reply, and statements before a partial rollback imply no lock |
| "No holder of that lock" without a lock; "no earlier write" at an undecoded peer; "the cause involves another run" for a bystander | Each sentence needs its premise |
| A fault of an unrelated run was the cause, reached over guessed `send_order` edges | Only recorded edges lead to other scripts' reads |
| A Go program "timed out", since another thread exited while its main thread made no call | That needs a signal or a message about a timeout |

## What failed

- Removing one false timeout twice uncovered another. Without the I/O thread's wait, the main thread's futex was attributed to the same socket, and as `confirmed`.
  Without the batch loop, its last `sleep` "timed out".
- Dropping that last `sleep` lost the timeout of two real polls, and a harmless race took its place. The finding now stays, and states the signal instead.
- Making cycles `unconfirmed` too after ineffective mutations lowered five right answers on etcd and SQLite, and corrected none. It applies only to errors.

## Cost

Of the 228 scored recordings of `testbed/whycheck`, five went from `consistent` to `unconfirmed`, among them two locks that were taken by another condition.
A warning directly before an unrelated exit leaves the same recording as a fatal error: see `logged-error-confirmed-as-cause` in the [known issues](../docs/known-issues.md).
