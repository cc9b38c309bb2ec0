# Our own RPC layer, or gRPC

## The problem

`internal/fleet/transport` is 650 lines of framing, multiplexing and timeouts over mutual TLS. It was written without a comparison, and a library is
preferable unless it costs something that matters. The calls that matter are appends: an agent sends each segment to three stores, and a store
receives the segments of 500 agents.

## The measurement

`experiments/grpc` (`go test -bench . -cpu 4`) sends a request and gets a 32-byte reply over mutual TLS on loopback. gRPC is v1.86.0 at its best: a codec
that copies nothing, and 32 MiB windows. Client and server share a process, so CPU time is the sum of both. Three alternating runs on a 32-core
virtual machine with a load average of 10; the median, and in brackets the range.

| Request, calls in flight | Our layer, CPU µs per call | gRPC, one stream | gRPC, unary |
|---|---|---|---|
| 1 KiB, 1: a paced host | 95 (76 to 102) | 118 (113 to 124) | 290 (275 to 335) |
| 1 KiB, 256: many small runs | 7.9 (7.4 to 9.3) | 10.2 (9.8 to 10.6) | 70 (69 to 80) |
| 256 KiB, 8: a burst | 433 (432 to 437) | 758 (709 to 820) | 811 (808 to 860) |

The packages that gRPC links took 0.8 to 1.1 ms to initialize, of which the binary already pays 0.25 ms. `reprise record` would pay the rest at every start of a script.

## The decision

We keep our layer.

- Unary calls are what would remove code, and they cost 2 to 9 times the CPU. They also do not keep the order of requests, on which appends to a hash chain depend.
- A stream is close for small requests (1.25 to 1.3 times) and costs 1.75 times in a burst. But a stream needs our call identifiers, our bounds on unanswered requests
  and our revocation check on open connections on top of it, which is most of the 650 lines.
- Nodes of 0.1.0 speak this protocol, so a rolling upgrade would need both for a release.

A stream was closer than expected. If the protocol ever has to be spoken from another language, it is an acceptable price.
