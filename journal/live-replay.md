# Live replay

## Problem

Stand-ins return recorded values in any order, so "the bug came back" says nothing about inference. Live replay sends the requests to a real
service and compares the replies. To be a test, it must enforce the inferred order and no more.

## Options

1. Forward the requests in one topological order of the whole graph. It always reproduces, but the scratch service would then run ahead of the
   scripts and independently of them, and any tie-break by time would hide missing edges. Not built.
2. Forward each request synchronously from the replay's observer at the entry of its send. The gates only promise that one send is entered before
   another's reply, a blocking pop would block a poller that other processes share, and unreplayed scripts have no observer. Not built.
3. Give each request a count of prerequisites (its send, the previous request of its connection, its inferred predecessors), forward it when that
   reaches zero, and hold the exit of its reply until it has been compared. Built.

For scripts that are not replayed, option 3 walks their recorded accesses through the same two functions that the replay calls, under a plan
that includes them. Every wait is then an edge of the acyclic graph, so there is no watchdog. 100 seeded histories with random, impossible replies
(64 edges rejected) all forwarded every request.

## Wrong guess: the lost update would be rare without inferred edges

It is not. With `--no-inferred`, three failing recordings lost an update in 89, 94 and 93 of 100 replays, and reproduced the recorded replies and
table in only 39, 47 and 48. With inferred edges all were 100. The example's allocators are released by the same script and differ only by a random
sleep, which takes no time in a replay, so colliding is their natural schedule. The order shows in which update is lost, and in the passing
recordings, which reproduced 100 times with inferred edges and 13, 4 and 14 times without. The example was left as it is.

## What real services showed

| Trial | Result | Change |
|---|---|---|
| psycopg2 against a second PostgreSQL | Diverged at the SCRAM answer, which holds the recorded server's nonce | Answers to a challenge are not forwarded, and the scratch server must trust the client |
| Three clients, 120 read-then-update transactions on two rows | All 496 requests as recorded in each of 3 replays, row locks included; diverged with `--no-inferred` | None |
| Three clients, 240 etcd gateway requests on two keys | Diverged on revision numbers: they count the writes of all keys, and inference orders each key alone | Revisions are not compared; then 240 of 240 in each of 2 replays |
| `SET NX PX 30` from consecutive `redis-cli` processes | Diverged: the key had expired in the replay | None; documented |

Ordering all etcd requests by revision inside the stand-in would keep revisions comparable. It was rejected because those waits would be outside
the graph that was checked for cycles.

## A hang that the review found

Three psycopg scripts that read and then wrote a row in one pipeline hung a live replay for good. The causal graph orders each operation, so "A reads, B reads,
A writes, B writes" has no cycle there, but a pipeline up to its `Sync` was one request, and between whole requests that is A before B before A. The package comment's
claim that every wait is an edge of an acyclic graph was wrong for any request with several operations.

- The PostgreSQL decoder now ends a request at a `Flush` whose results the client received. That removes this cycle, and all 249 requests are answered as recorded.
- Other cycles between requests lose their weakest edge before the replay starts. Refusing the replay was the alternative, but a guess on one key of an atomic
  request is enough to make such a cycle, and the comparison of the replies still decides.
- A cycle that also passes through the scripts' own messages is not seen beforehand, so a timeout reports it.

With the finer requests, one `likely` edge was rejected: a request that took and released a row lock was ordered by the time of its reply, which can be late. Such a lock is
no longer reported. asyncpg's `fetchval` diverged in 3 of 3 replays because its row limit suspends the portal, and the decoder dropped the value; it is now kept, as with `LIMIT 1`.

## A subscriber from the previous replay

One run of the test suite failed with `PUBLISH news done -> 2`, where the recording had 1. The test replays 20 times against one server. A subscription outlasts its last request, and
its socket was closed by a context callback, in a goroutine that `Finish` did not wait for. The next replay could thus publish before the server had seen the close. 90 runs on four busy
cores did not repeat it, so the cause comes from reading, and the regression test uses a server that notices a close late. `Finish` now shuts the socket down and reads until the server closes.

Looking for other ways to get that reply found two real ordering faults:

- An edge from a publish to its delivery held the subscriber only until the publish was *sent*. The subscriber could then unsubscribe before the scratch service had published,
  and `PUBLISH` returned too few. The receive now waits for the effect, and `UNSUBSCRIBE` is an operation, so it is ordered against later publishes.
- A subscriber that only closes its connection stays subscribed until the end, so later publishes count it. Ordering the close would need a request without bytes in every
  consumer of requests. `PUBLISH` may instead reach more subscribers than recorded, never fewer.

Rereading the loader found a third. Each process got its own scratch connection, also for a socket that it shared across fork, so a subshell lost its parent's `SELECT` or open
transaction. The parts of such a connection are now joined by stream offset.

## Choices of the service

Live replay diverged on expiry, `SPOP`, `NOSCRIPT` and etcd revisions although the order was right. Each is a choice that the service made, and the recorded reply shows it, so an
adapter per protocol now rewrites the request, as Redis itself does for its replicas.

| Problem | Options | Chosen |
|---|---|---|
| Expiry | Replay at the recorded pace, which is slow and still a race. Track deadlines in Go, which repeats Redis's rules and misses scripts. Postpone each deadline by 200 years on the server | The last. A key is deleted only if its recorded deadline had passed, so an unrecorded `DEL` still diverges |
| `WATCH` | Forward it, which needs its order against an overlapping write that no reply shows. Take the outcome from the recording | The last, so a failed `EXEC` is not checked |
| etcd revisions | Order all writes of the store, which also needs a scratch store at the same revision. Learn a mapping from the pairs of replies | The mapping |
| Stale reads | Send each early, on a connection of its own. Count a difference instead of stopping | Counting. It is the weaker check, so the count is printed |
| HTTP/2 | Forward frames, which share header compression state. Encode each request anew | Encoding anew, through net/http |

Four redis-py clients with locks, rate limiters and keys that lived 15 to 40 ms, `SPOP` and a replica reproduced in 7 of 8 recordings. The eighth was a fault of the script decoder, and reproduced after the fix.

## What a reply leaves out

With those fixed, saturated REST and Redis recordings still diverged on listings. A listing that lacks a key orders itself against an overlapping write, but inference uses only the values that were returned.

Retrying a read after each overlapping write was rejected on paper: a listing can need one write applied and another not, and nothing orders two writes of different keys. `listing.go` adds dependencies instead.

- Wrong guess: that they should outrank every guess. They are safe choices and not necessary ones, so they displaced guesses that values needed, and both REST recordings then diverged on plain reads.
  They now outrank only a guess between the listing and a write that it does not show.
- A new object that the filter excludes needs no dependency. Giving it one closed a cycle with the order of the objects' numbers.
- The index leaves out an edge that a path implies, so dropping a guess also unordered the requests on either side of it. They are now linked again where their times are disjoint.
- A dropped edge still gates the scripts. One recording stalled for that reason, and linking the request before each edge was not enough, because gates chain. Sends are now nodes of the cycle check.
- Access numbers do not say which reply preceded a send, since a thread's receive is entered long before it returns. That made false cycles, which dropped edges between threads. Times are used now.

`status.go`, `initial.go` and `rename.go` do the same for a write that returns no `ETag`, for the first read of a key, and for `RENAME`, whose value the decoder does not know. On 15 saturated REST
recordings the first, with the exclusion of writes that a filter never admits, raised 11 reproduced to 14. The second fixed two kept pipeline recordings, and the third raised another six from 1 to 3.
Each was tuned on those recordings. On new seeds, saturated pipelines and threads reproduce 5 of 7, so the goal of 99% is missed there. In two examined pipeline recordings a `likely` edge lay on a cycle of
whole requests. These rules belong in the search of inference, where they could not conflict with its other choices.

## A model of each key

Of 24 new saturated recordings (six each of a device in front of Redis, pipelines, threads and REST), 20 were reproduced. In all four others the recorded values determined an order that the dependencies lacked: two device commands
in the wrong order (2), a first read in an `MGET`, and a `RENAME` that nothing ordered after the edges of a cycle were dropped. `repair.go` replaces `initial.go` and `rename.go` with one search for each key.

| Change | Result |
|---|---|
| Search each key, and add the reversed pairs as dependencies | The four were reproduced, but two pipeline recordings that had been now diverged |
| Forbid a repair once it has lost in a cycle | No change. The cycles passed through the gates of wrong guesses |
| Choose the order without the gates, and forward a request before its send where a gate would hold it | 8 of 8 pipeline recordings |
| Model fields, and what 201 and 200 say about a `PUT` | REST 6 of 6, even on a build whose inference ignored its values by mistake |

Deriving the gates from the edges left a stall in 1 of 42 random histories, because the plan had a gate that no edge showed. They now come from the plan.

Sending Redis through the SQL sequencer was the alternative. It needs no model, but REST services cannot be restored, and blocking commands need concurrency.
The search weakens the replay as a test of guesses, so the number of requests for which an edge gave way is printed.

## Can inference replace these rules?

Each was switched off in turn, on two saturated recordings of each workload that were all reproduced with it.

| Without | Reproduced |
|---|---|
| `listing.go` | REST 2 of 4 |
| The order of numbered objects | REST 2 of 4 |
| `repair.go` | Redis and REST 7 of 8; a device recording diverged |
| The preference of `If-Match` | REST 4 of 4, too few recordings to delete it |

So they hold knowledge that the edges lack. They stay until inference orders whole requests and uses what a listing leaves out.
