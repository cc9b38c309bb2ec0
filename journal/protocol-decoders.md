# Protocol decoders

## Problem

The inference rules must be written once, for five protocols, inside an index that aims at 20 million events per second. The input is
whatever a recording holds: messages split over many accesses, requests without replies, gaps, and protocols that only look familiar.

## Decisions

**A decoder is called with bytes; it never reads.** `net/http` bodies, `http2.Framer` and `pgproto3.Frontend` all pull from a blocking
reader, which would cost a goroutine per connection and lose which access carried which byte. So framing is written here, and libraries
parse the complete pieces: `net/http` for header blocks, `hpack`, `protowire`, the messages of `pgproto3`, and `gosnmp`. Their package
initialization takes under 0.1 ms together (`GODEBUG=inittrace=1`), which matters because `reprise record` starts before every script.
The generated etcd types would have linked all of gRPC; one small message interface reads both protobuf and the JSON gateway instead.

**No queue of open requests.** In Redis, HTTP/1.1 and PostgreSQL, replies come in order. A request stays unparsed in the stream buffer until its
reply is complete, and both are then interpreted together. That removes the per-request allocation from Redis, and it gives the
fallback for free: on an error the unconsumed bytes, still tagged with their accesses, pass to the opaque decoder.

**Three levels of target, not one key.** Deleting a hash conflicts with reading a field, and a table scan with a row update. The first plan
for PostgreSQL was key = table and field = row and column, which cannot express deleting one row. Table, row and column map to namespace, key and field.

**An ETag is a second key.** Using the tag as the value would leave a write without a reply unmatched, and using only the body fails when the
server rewrites it. Emitting both needed no new rule.

**An SNMP response belongs to the first transmission.** Pairing it with the last retransmission would claim that the effect followed a send
that it may have preceded.

**SQL without a parser.** PostgreSQL's own parser needs cgo. A tokenizer recognizes single-row statements and falls back to tables. The cost
is stated in docs/protocols.md: without the schema, a row that is addressed by two different columns is two keys.

## Measurements

Redis took 340 ns per request with no allocation, at a load average above 50 on 32 cores. The profile is flat: scanning 21%, splitting
arguments 21%, copying into the buffer 15%. A request is at least four events, so at the target rate on 32 cores it has a budget of 6.4 µs,
and decoding is about 5% of it. Merging the scan and the parse into one pass was therefore not tried.

## What the tests found

- Decoding captures at every split point showed that an etcd watch event was emitted before the CRLF that ends its HTTP chunk, so the next
  event seemed to start one access too early.
- Reading the golden file showed that `SET vlan = EXCLUDED.vlan` lost its value: the qualified name was taken for the column itself.
- Rereading the Redis code showed that a RESP3 subscriber's ordinary array reply that starts with "message" was taken for a delivery, which
  would have shifted every later reply by one request.
- Fuzzing each decoder for about two minutes found no failing input. That is a short run.

## Review against the specifications and more clients

A second reading, against PostgreSQL's message flow, etcd's source and the RFCs for HTTP and SNMP, looked only for traffic that gives a wrong
`proven` or `likely` edge or a wrong key. asyncpg, pg8000, python-etcd3 and nginx were added to the captures.

| Traffic | What was wrong | Now |
|---|---|---|
| asyncpg's `COPY`: `Parse`, `Flush`, then a simple `Query` | The request swallowed the next one, so every later reply was paired with the wrong query. Reading had missed this; the capture showed it | The last statement's message type decides where `COPY` ends |
| A pipeline that fetches before `Sync` | The read seemed to start at the send of `Sync`, after the client had its result: wrong `likely` edges by time | The request starts at its first `Execute` |
| A cursor's second `Execute` | Its tag `SELECT 0` read as "absent" | A resumed portal has no effect |
| An error or deadlock in a transaction | Row locks seemed to be held until `ROLLBACK` | Released at the error, back to the savepoint |
| `FATAL` during a write; `PREPARE TRANSACTION` | The write was dropped; it counted as visible | Unknown outcome |
| `SELECT f(id) FROM t`, `COPY t FROM 'file'`, a writing `WITH` that returns no row, an unknown command in `MULTI` | A hidden write left unique values `proven` | A write of the table, or `HasUnknownEffects` |
| `INCRBY n 0`, `APPEND k ""`, `n = n + 0` | Counted as the only source of a value that the key already had: a wrong `proven` edge | A read or an uncertain write |
| `'true'` and `TRUE`, `1.0` and `1` | The read was attributed to the write with the server's spelling | The other spelling is unknown |
| Advisory locks and channels of two databases; a lock key that is an expression; nested acquisition; temporary tables | Shared keys | Separate keys, or none |
| HTTP through a proxy to two addresses | One key | The URL's server is the namespace |
| `POST` answered by 302; the gateway's 429 and 499; SNMP's refusal of a retransmitted `SET` | `failed`, so the write was lost | Acknowledged; unknown; unknown |
| 202 or 504, then another request on the connection | The effects were chained in that order | Not ordered |
| SNMP with a constant request ID | The response to a `GET` confirmed an earlier, lost `SET` | Variables are compared too |

Nothing was found in HPACK, HTTP/2 framing, chunked, `HEAD` or 1xx responses, RESP3 pushes or database selection.

Two fixes were considered and left out. Separate keys for each schema would be right for one schema per tenant, but would lose the edges between a
script that writes `app.ports` and one that relies on its role's search path; the keys stay shared, and the values then prove nothing. A namespace for
SNMP communities of the form `name@vlan` would put part of a password such as `pass@123` into keys.

Scoring PostgreSQL against a version column that a trigger maintains found one more case, which reading had missed: 8 of 15,146 `likely` edges were wrong.
A `REPEATABLE READ` transaction read a value from its snapshot, and a later commit had written the same value, so "the only write that fits the times" was the
wrong one. Times now say nothing about the source of a possibly stale read, unless its value is unique. Three recordings then had no wrong edge among 70,074.

A second reading, of the HTTP framing against the message-length rules of RFC 7230, found one more: a body that ends at the close of the connection was taken as
complete even if the script had stopped reading, so a response that a timeout cut to `1` was matched with a write of `1` and not of `12`. The decoder now learns of the
end of the stream. Accepting only self-delimiting bodies was simpler, but would lose every plain-text value of an HTTP/1.0 server. A connection that is shared across
`fork` does not report its end, so such a body has no value there.

## SNMP and gRPC against their specifications

Sources, each opened: RFC 1157, 1901, 2579, 3412, 3416, 3417 and 3584 as shipped in net-snmp's `doc/rfc`, and net-snmp's source, both at f9374e9; gosnmp 1.47.0; RFC 9113 and the XML source of
RFC 7541 in httpwg/http2-spec; gRPC's `PROTOCOL-HTTP2.md` and `statuscodes.md`; etcd's `v3rpc/watch.go` and `rpctypes/error.go`; `x/net/http2/hpack`. X.690 was not opened: RFC 3417 section 8 states the part
of BER that SNMP allows. `snmp_special_values.capture` is Debian's snmpd with net-snmp's clients, and the three `etcd_*` captures are etcd 3.4.23. The other cases are synthetic, in `snmp_test.go` and `grpc_test.go`.

| SNMP assumption | Source | Result |
|---|---|---|
| One datagram is one message | RFC 3417 3.1 | Holds |
| Lengths are definite and may be padded; simple types are primitive | RFC 3417 8; gosnmp's `parseLength` | Holds; padding now has a test |
| The version is the first field in every version, so version 3 is recognized | RFC 3412 6, RFC 1901; capture | Holds |
| A response has the request's ID; that to `GET` has its names, and that to `SET` also its values | RFC 3416 4.1, 4.2.1, 4.2.5; RFC 1157 4.1.5 | Holds |
| A retransmission has the same bytes | RFC 3416 4.1 recommends a new ID; net-snmp's `snmp_resend_request` keeps it | Both work: with a new ID, the first is a request without a reply |
| The variables of a `SET` change at once | RFC 3416 4.2.5 | Holds |
| A `SET` installs the value that it sends | RFC 2579, `RowStatus` and `TestAndIncr`; capture: set 4 and read 1, set 0 and read 1 | **Wrong.** 4 to 6 and the framework's spin locks now write an unknown value |
| A name occurs once in a `SET` | RFC 3416 4.2.5 leaves the result to the agent | **Wrong.** Unknown value |
| `tooBig` and the validation errors apply nothing | RFC 3416 4.2.5, RFC 1157 4.1.5 | Holds |
| `commitFailed` applies nothing | RFC 3416 4.2.5 agrees, but net-snmp's `handle_set` goes from a failed commit to the end with no undo | **Wrong in practice.** Unknown outcome |
| `genErr` is inconclusive only in version 1 | RFC 3584 4.4; net-snmp's `agentx/master.c` reports a subagent's timeout so in any phase | **Wrong in practice.** Unknown outcome in both versions |
| `noSuchObject` shows that the key is absent | RFC 3416 4.2.1: only that this request cannot access it | **Wrong.** No value |
| A refused `GET` reads nothing | RFC 1157 4.1.2: `noSuchName` names the variable | **Incomplete.** It reads that one, without a value |
| `endOfMibView` carries the requested name, not a variable | RFC 3416 4.2.2; capture | Holds |
| Every value has a known type | gosnmp's `decodeValue` returns nil for others | **Wrong.** All had the value `<nil>`; now "exists" |
| The error status of a request means nothing | RFC 3416 4.2 | The summary showed it; no longer |

| gRPC assumption | Source | Result |
|---|---|---|
| The preface, the frame header, the reserved bit, padding, priority and `CONTINUATION` | RFC 9113 3.4, 4.1, 4.3, 6.1, 6.2 | Holds; now tested |
| Stream IDs increase and are not reused | RFC 9113 5.1.1 | Holds |
| Header blocks of closed streams must still be decoded | RFC 9113 4.3, 6.8 | Holds |
| A received frame on a stream that is not open yet precedes its request | RFC 9113 4.1: unknown types are to be ignored; `PRIORITY` is allowed on an idle stream (6.3) | **Wrong.** Such a frame blocked every later reply |
| A reset leaves the outcome unknown | RFC 9113 8.7; PROTOCOL-HTTP2, Errors | **Wrong** for `REFUSED_STREAM`, which left a write that never happened |
| `GOAWAY` can be ignored | RFC 9113 6.8, 8.7 | **Wrong** likewise for the streams above its last ID |
| The table starts at 4,096 bytes and changes only by a size update, so `SETTINGS` need not be read | RFC 9113 4.3.1, RFC 7541 4.2 | Holds |
| Package hpack accepts every valid block | RFC 7541 4.2 allows two size updates; the package rejects the second unless the table is empty | **Wrong.** The decoder applies the first itself |
| A message is a flag, a length and bytes, unrelated to frame boundaries | PROTOCOL-HTTP2 | Holds |
| A call ends with trailers, or is trailers only | PROTOCOL-HTTP2, which also warns of responses that are not gRPC | **Incomplete.** A body with `END_STREAM` now ends it, and `grpc-message` is shown |
| The last part of the path identifies the method | PROTOCOL-HTTP2, Path | **Wrong.** The health service's `Watch` subscribed to every key |
| Eight status codes mean that nothing was applied | `statuscodes.md`; etcd's `error.go` has its timeouts, leader changes and quota under other codes | Holds |
| The requests of a watch stream are answered in order | etcd's `watch.go`: a cancellation of an unknown watch gets no response, and compaction cancels unasked | **Wrong.** A response now answers only a request of its kind |

Treating every integer `SET` as unknown would have covered each `TestAndIncr`, but VLAN numbers and MTUs are what most scripts set, and their edges would have rested on timing alone.

## Footprints, HTTP/2, scripts and gaps

Scored against real services, 0.1.0 found 24% of the write-to-read orderings of a GET with a query, 58% of POST then query, 60% of Lua with undeclared keys and 3% of curl over
HTTP/2. In each case the decoder named one key with confidence where it knew less, and so removed the ordering by time that an opaque peer gets.

**REST is one package for both versions of HTTP.** `http1` and `http2` only frame. gRPC became one kind of HTTP/2 stream, chosen by content type, so one connection can carry both.

**How a path relates to the paths below it.** Three designs were considered.

| Design | Result |
|---|---|
| Every request also touches each ancestor, with the rest of the path as a field | One operation per level, and a write of the parent could not explain a changed child. Not built |
| Every request also has a prefix footprint `p/` | Built first. A GET and a PUT of the same `p` then conflicted twice, once without values: a reversed guess beside a proven edge, and a cycle |
| The same, but two such footprints never overlap (`ExtentDescendants`) | Kept. If one path contains the other, the exact operation of one lies in the footprint of the other |

**A write of unknown value is worse than it looks.** `PATCH /ports/0?force=1` first wrote its values to the key with the query, and an unknown value to the path. The search
then let that write explain any later read. On an idle recording without a cache, 2,466 edges were guesses, 70% of write-to-read orderings were found without them, and the live replay diverged.
With the values on the path there were 96 guesses and 99.9%.

**The ETag became a field.** As a key in a namespace of its own it was not covered by a write that returned no tag, nor by a wide one.

**What a status proves.** A PUT with 201 found its resource absent. RFC 9110 says the converse of 200, but many servers never answer 201, and two racing creators would then each claim to follow
the other. A POST with 201 does not claim absence, because one test server answers so to an upsert. Consecutive numbers of created objects are an uncertain counter, which raised write-to-write
orderings on three saturated recordings from 97.5% to 99.8%. Members named `version` are compared as values, never as revisions, since nothing says that they grow.

**Lua.** Treating every script as a write of everything is right, but removes all proofs from a server whose locks use a script. Matching `redis.call` in the text cannot tell whether a
branch ran. `redis/lua` executes the syntax tree of gopher-lua with the real arguments, forks at each condition on a result, and keeps the paths that fit the reply. The case with
undeclared keys went from 60% to 1,359 of 1,359. A first version kept `n ~= 1` as a possible path for the reply 1, so a rate limiter's counter had no value and its expiry was missed in a live replay.
Clients send a script's text only after `NOSCRIPT`, so most processes never do. The first unknown hash triggers one search of the start of every process, and SHA-1 makes a false match harmless.

`RENAME` still writes an unknown value. The value that the same connection had just staged is nearly always right, but wrong in exactly the race that someone would be debugging.

**After a gap.** Resuming at the first send that looks like a request can pair every later reply with the wrong request, silently. A whole turn must therefore decode exactly on a trial
decoder, and a client that ever sent while replies were outstanding stays undecoded. Two assumptions remain: the descriptor was not closed and reopened to another server inside the gap,
and a Redis client that had kept one database did not change it there.

**etcd's cluster ID** identifies a store across addresses, except that every server started with the default name and peer URL has the same one. That value is ignored.

**`TestAndIncr`.** A second, uncertain write of n + 1 for every integer would cover it, but `SET 1` would then explain a read of 2 for every enumeration. The decoder instead drops the value when the
manager sets the integer that it has just read, and inference must not trust a value that was already observed before its only write.

## DNS UPDATE, gNMI and git

**gNMI has no schema in its traffic.** Without the YANG modules, the keys of a list inside a JSON value are unknown. Guessing them would give exact writes of wrong paths,
so a list, a deletion or a replacement is a footprint of its subtree, and only scalars have values.

**git has three transports and one decoder.** The same packet lines travel over SSH, git's own protocol and HTTP. A push names the old and the new object of each reference, so it is a `compare_and_set`.
The usual loser of a race sends no push at all, because git rejects it after the listing. The listing is therefore decoded as a read.
