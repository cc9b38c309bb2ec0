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
