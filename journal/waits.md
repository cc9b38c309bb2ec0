# One wait-for graph for timeouts

## The problem

Half of the customer's failures are timeouts. On the third unseen set `why` was right on 6 of 17 ([why-check.md](why-check.md)). It had one pattern each for a decoded
lock, an open transaction on the same table, an etcd watch, a file lock, a listener and an earlier request. Each miss was a wait that no pattern described: a bare
`poll` with no request, a holder that had only a connection, a wait for a thread or a pipe, a chain that stopped at the first waiter. Adding a pattern for each miss of
one set had not helped on the next.

## The model

| Part | Where | What it is |
|---|---|---|
| Timeline | `inspect/timeline.go`, `blocks.go` | For one process, the intervals in which a description was open, and those in which a thread made no progress |
| Wait | `explain/waits.go` | A block or a loop of equal requests, attributed to the descriptor and the request that were outstanding |
| Blocker | `explain/*blockers.go`, `producers.go` | Another actor's hold that was open in the middle of the wait, with the strength of its evidence |
| Chain | `explain/waitchain.go` | The strongest blocker, the wait of that actor at the same instant, and so on to a root or a cycle |
| Faults | `explain/waitfaults.go`, `connectfaults.go`, `deadlines.go` | The waits of the failing script from which chains start |

The chain does not care what kind each link is, so a row lock whose holder polls a Redis lock that the first waiter holds is a deadlock with no code of its own.

| Strength | Evidence | Result |
|---|---|---|
| Exact, overlapping | Decoded footprints, file locks, the other end of a pipe | Named |
| Related | The hold names the waiter's table, key or operand, or a waiter was answered as soon as it ended | Named |
| Circumstantial | The peer served nobody since the hold began, or its refusal speaks of a limit | Named, at best consistent for a lock |
| Open | It was open during the wait | Listed as not shown to be the cause |

Blockers of equal strength are all named. Counter-evidence removes a candidate: the peer answered a later request, it answers that shape of request quickly at other times,
or it served more connections at once than were open.

Timelines are read only for the processes that a chain reaches and for the clients of the peer that ran at the time, within the budget of 10 million events.

## Options

| Question | Options | Choice |
|---|---|---|
| Where waits come from | Requests without a reply; blocked calls | Blocked calls, matched to requests by socket. Requests alone miss banners, connects, pipes, children and threads |
| The time of a futex wait | Record it in the shim; bracket it by the thread's timed events | Bracket it, also by the values of `clock_gettime`. It needs no new shim feature and works on old recordings |
| Who owns a thread lock or a pooled connection | Decode futex words; name the busy threads | Name the busy threads. A futex word has no owner, and a pool's condition variable is not the connection |
| Foreign keys and triggers | Ask the schema; guess from statements | Guess: a shared literal and a table name in the other statement. The schema is rarely in the traffic |
| Words such as `pause`, `exclusive`, `reload` | None; a short list | A list. Nothing else in the traffic separates `CLIENT PAUSE` from `CLIENT LIST` |

## Results

Each batch was written after the fixes for the one before, with its cause stated first, and scored once from the text. A partial answer counts as a miss. The batches are
the sets `waits_*` of `testbed/whycheck/sets.toml`. They were written by the author of the model, who chose mechanisms that the earlier batches lacked, so they are neither independent nor a
sample of real failures. All labels are model-labelled.

| Batch | Scenarios | Right on the first try | A false statement |
|---|---|---|---|
| First | 25 | 19 (76%) | 1 |
| Second | 25 | 15 (60%) | 2 |
| Third | 24 | 17 (71%) | 3 |
| Fourth | 20 | 17 (85%) | 2 |
| Fifth | 25 | 16 (64%) | 3 |
| Sixth | 20 | 16 (80%) | 2 |

**No batch reached 90% on the first try.** The independent sets are in [why-check.md](why-check.md).

On a run of 12 `redis-benchmark` clients with 8.6 million accesses, one `DEBUG SLEEP` and one timeout, `why --experiments=false` took 1.2 to 1.8 s with a built index, at
a load of 70 to 170 on 32 cores. It was not compared with the earlier code, which cannot read that recording.

## Wrong guesses

- **An open connection as evidence.** "The peer never served more connections than were open" holds for any peer with few clients. It blamed the waiter's own
  concurrent connections, two pollers beside a slow command, and once the connection of an ordinary error reply. It now needs a refusal that speaks of a limit, a dropped
  connection, a missing greeting, a request that is usually fast, or a single idle session of an undecoded peer. The last is still ambiguous.
- **The first outstanding request as the one that stalls a peer.** With 12 busy clients, six `SET`s were caught before the `DEBUG SLEEP` that stalled Redis. Equal text
  did not recognize them, since their keys differ. The shape of a request does, but in a large run the graph held no fast request near the stall, so it now keeps the 8
  requests after each long one.
- **`lock` as a substring.** `SET lock_timeout` of another run, and a `POST /locks/` beside an unrelated slow request, were named as holders. A claim now has to share an
  operand with the waiter or have a verb that stops everyone.
- **A statement timeout as a refused lock.** A slow `SELECT` was blamed on an open `UPDATE` of its table, which blocks no reader.
- **Any open transaction as the holder of an unknown lock.** With an unrecorded holder it named transactions in other databases. Such a guess now needs the same
  database, the same run and no second candidate.
- **Idle threads as a deadlock.** Every worker thread of a Go program waits on a futex. They count only if no thread of the process does anything else.
- **Equal file calls as a polling loop.** Ansible checks its control socket, and SQLite reads its header, again and again. A file loop now needs pauses, no other use
  of the file, and another script as its blocker or a message that says timeout.
- **A success of the last attempt as a refutation.** In a replay the script's timer fires all the same, so such a replay now decides nothing for a loop.
- **A signal as a deadline.** A crash after a wait was reported as running out of time. Only the signals of timers and supervisors count.
- **The last lock attempt as the one that failed.** SQLite tries an exclusive lock when it closes a database, after the wait that mattered.
- **Polling a pipe's write end as waiting for input.** `tail -f` does that to notice its reader's exit, which made a false deadlock with `grep`.

## Known limits

- Two requests that are slow together on a concurrent peer, with nothing answered in between, look like one that keeps the peer busy.
- When several consumers hold the tokens of a list, only the last one to take a token is named.
- Requests of an undecoded protocol to a recorded server are not in the graph, so such a wait names the connection and not the request.
