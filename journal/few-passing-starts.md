# Naming a writer with few passing starts, or none

## Problem

[The blind trial](causes-trial.md) had 1 of 13 undecoded causes right with three passing starts, since naming a writer needed five. A worker has none.

## Design

The five served two purposes: a deviation that no replay has tested, and a request that the passing starts never met. Only the first still needs them.
With fewer starts the other evidence must be stronger; [the manual](../docs/why.md#passing-starts) has the table. A loop's earlier iterations stand for passing starts, and reuse all of that code.
The repetitions of the deciding request divide them. Its trial needs only to get past the failure, and so only the last such reply counts: a worker gets past any failure if it is given other work.

## Results

`testbed/whycheck/across_runs` has 102 earlier scenarios, and 24 that were written for this change from the trial's misses. The change was developed on all of them, so **these are no first tries.**
The labels are model-labelled. A script that is only listed used to count as right, and no longer does. Each number of starts is a recording of its own.

| Passing starts | Scenarios | Right before | Right now | Forbidden answers now |
|---|---|---|---|---|
| 3 (10 workers have none) | All 126 | 41 | 110 | 0 |
| 1 | 79, mostly undecoded | 20 | 61 | 0 |
| 0 | The same 79 | Not run | 18 | 0 |
| 6 | The earlier 102, less one | 86, with those only listed | 86, and 2 listed | 0 |
| 6, or a worker | The new 24, and that one | 15, with those only listed; 2 forbidden | 24 | 0 |

Without a passing start, three more name the right writer as `unconfirmed`, which the score does not count. `memcached_stale_lock` is right with 1, 3 and 6 starts.
Each named script was checked with 0 and 3 starts, but not every sentence.

## False statements that the scenarios showed

| Statement | Fix |
|---|---|
| The wrong occurrence of a binary lost update | A key and a value without a separator are divided by their two lengths, and a request with only a key is a read |
| A write of the same value to another field of a JSON request | It is only listed. In a line protocol it is `unconfirmed`, since `admin down` may well cause `status down` |
| The same value under another binary key, because the reply `failed` looked like an error (new) | A binary request needs the key, whatever the reply |
| An unrelated `POST` before a token expired (new) | With few starts, a `POST` needs a key or a value. With five or more it still does not |
| An old `FLUSHDB`, after which "the script no longer raises this error", where only a number in the message had changed | That is the same failure |
| A `delete` "wrote" its key | It says "deleted" |

Dividing by two lengths first broke LDAP, whose tag and length also added up to the size of a run. One length now wins if only framing remains.

## Misses with three starts

- No cause, or only the reply: `mqtt_client_id_takeover`, `mqtt_foreign_command`, `mongodb_audit_of_ledger`, `mongodb_dropped_collection`, `routine_mongodb_bulk_retirement`, `redis_rate_counter`, `redis_cache_miss_then_slow_backend`, `http_logged_timeout_before_usage_error`.
- Only listed: `ldap_renamed_entry`, `mqtt_cleared_retained_message`.
- `unconfirmed`: `routine_postgresql_table_truncated` (the right script), `routine_postgresql_sequence_reset` (a bystander, of which the text says that it may be one).
- Right, but without the value that the pattern expects: `noisy_lost_update_in_the_same_document`, `noisy_changed_file_before_bad_input`.
- `routine_beanstalkd_job_buried` did not fail.
- `few_udp_changed_value` read its reply by `recv` on an unconnected socket, which is not paired with the request. It now uses `recvfrom`, and is right. The table counts the miss.
