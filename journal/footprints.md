# Ordering footprints in one search

**Problem.** The rules ordered each key alone. Scored on real servers they found 99.9% of the orderings by primary key, and 0 to 60% for `IN` lists, joins,
predicates and query strings. A read of a table was copied into the history of each key, so only the first 64 were kept. Declaring a service opaque found more than decoding it.
Some `proven` edges were reversed: by a cascade, a snapshot, a replica and a second address. Guesses on the keys of one pipeline formed cycles.

**Decision.** Each distinct footprint is a region with its own state. One search linearizes all regions of a component, and every edge follows from that one order.
Overlaps are stored as covers: two sets of regions in which each region of one overlaps each of the other. A linearization cuts a cover into alternating blocks,
and edges between adjacent blocks imply the rest. Past eight actors on both sides a block follows its first operation, so edges stay linear.

Considered and not built:

- Copy a wide operation into each key. That is what needed the cap.
- Search each key, then order wide operations by time. The two orders contradict each other, and the columns of one row already did.
- Order everything on a component by time as a floor. It finds every ordering, but serializes replay and buries the real conflicts.
- Vector clocks for a true transitive reduction. They cost one word per process and edge, and a shell script has thousands of processes.

## The search

The simulated stores in `infer/simulation_test.go` gave these steps. The figures are the histories, of 10, in which a random order that the edges allow reproduces every reply.

| Change | Atomic requests | With unique values | Interleaved pipelines, unique values | Long pipelines on 600 keys |
|---|---|---|---|---|
| Backjumping, with a step refuted by the state of its own regions | 2 | 5 | 0 | 0 |
| Refuted by the state of the regions in conflict, and no step replaces a value that is still needed | 9 | 10 | 10 | 0 |
| An unobserved initial value is unknown if another key had data | 7 | 6 | 7 | 8 |
| Instead, it is an excuse for a read that fits nothing else | 10 | 10 | 7 | 8 |
| That excuse only in long pipelines, or after splitting has failed | 10 | 10 | 10 | 8 |

The two changes of the second row were measured only together. The third row was a wrong guess: it let a read take the initial value although an overlapping write had produced it.

**Still unsolved.** With four values per key, 100 clients of atomic requests, 30 pipelining clients, and pipelines that are interleaved per request exhaust the budget in every history.
They find 80 to 88% of the orderings and have no wrong grade. Long pipelines on 20 keys reproduce in 4 of 10. Against a real Redis with six clients, five of five replayed live.

**Size.** On `load -pipeline 16` with 100 clients and 1.5 million commands, one search took 12 s against 0.3 s key by key, and forced 123,000 steps. Accepting the readers of a
value that a forced step had replaced cut that to 51,000, and no time. So batches alone couple a component only up to 100,000 operations. Wide footprints always do.
[Large components](large-components.md) are divided. On PostgreSQL, sorting the mutations of each cover took a quarter of the time; one pass in order of time now lists them.

## When in the round trip?

An eighth of the round trip suited a real Redis, whose replies wait for their clients. Behind a server that queues, effects come last. Reads that overlap a write show which, so the
share is now chosen per component from such pairs. Simulated late effects went from 96.0% to 99.1% found, and early ones from 99.2% to 99.7%.

- Estimating a lock wait a quarter of its round trip after its reply tripled the wrong guesses on saturated PostgreSQL (19 to 63) and found nothing more. It did expose that
  the exclusion rule graded locks of a predicate, which are not exclusive.
- Putting every read that saw no change before an overlapping wide write doubled the wrong guesses and found nothing more. It stays only for undecoded requests.
- Where pipelines had to be cut into many short parts, a second search spreads their estimates. Write-write orderings went from 95.3% to 97.8% behind a proxy that interleaves per command.

## What withdraws a grade

- The rival of a source is any overlapping footprint written since the last certain write before the read. The first version looked only after the candidate, and the
  simulation found wrong `likely` edges at once: the read can precede the candidate.
- A transaction that wrote a row by `id` and again by `name` looked like a stale read, and so did a URL with a query. One such verdict turns every write-read edge of the address
  into a guess (2,529 instead of 312 on one recording), so both are now covers. An unrecorded writer that repeats values still looks like a cache, which costs grades and no orderings.
- A serialization failure at SERIALIZABLE gave 24 wrong `likely` edges as a read of the current state. It may have failed for any other key, so its edges are guesses.

## Addresses and feeders

Merging every address of one protocol would merge a fleet of devices that have the same paths. So addresses merge only if one's writes explain most unexplained changes of the other.
Keys hash without their address for that. A feeder's requests were first only possible writes of everything, and the order of the opaque rule contradicted them (165 rejected edges).
Sharing the estimates left 3. Turning `set mtu 9000` into a write of `device:mtu` left none, and cut wrong guesses from 248 to 11.

Tokens used to be followed between two keys of one component. An initial value that was also written elsewhere then made a guess that reversed a true order of two multi-key requests, and a live replay diverged.

## A blocked request drained the others

With 6 keys and 10 scripts, SQL in autocommit mode found only 90-96% of the orderings. A query whose value came from a write by another column does not fit exactly, so the search first took every
other request in flight, including writes that were waiting for a lock and took effect much later. That made further queries misfit, and the short runs made the search take the server for one that
interleaves pipelines. Now a request that takes effect at the earliest reply lets only the requests pass that can leave the value it needs.

| Change, on five such recordings | Wrong guesses | Lowest share found |
|---|---|---|
| Before | 2,416 | 90.3% |
| Only pulling the needed writes forward | 2,821 | 88.9% |
| Parts of single requests no longer count as interleaving | 1,327 | 95.6% |
| And the earliest request is excused at once | 366 | 98.8% |
| And only the needed writes pass it | 218 | 99.5% |
