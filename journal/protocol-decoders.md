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
