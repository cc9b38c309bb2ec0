# Stating what a stale read missed

## Problem

A read from a cache or a replica precedes the write that it missed, although it was sent later. With program order these pairs form cycles, so the graph had none of them: the order check found
0.1% behind nginx and 47% on a replica, and left them out of its rate. Behind the cache, 27% of the guesses were wrong, mostly edges from a missed write to the read.

## Options

- **An ordinary edge from the read to the write** is rejected for a cycle, or makes replay send the requests in an order that never happened.
- **An edge from each cached listing to every write since the cache was filled** finds nearly all pairs, but is quadratic, and names mostly writes that do not concern the listing.
- **An edge that is listed and not enforced** (`stale_read`), where a value shows the missed write. Chosen. It says nothing about a row that a listing lacks.
- **An edge from the request that filled the cache** (`cached_copy`). Chosen too. It is one edge per response, and whatever follows the original was missed by the copy.

The lifetime of an entry is the shortest run of equal responses that contains a stale one. A first version took the first of several overlapping misses as the original, but nginx keeps the
last: 90.6% of the stale pairs were found, and then 100%. An unrecorded writer that repeats a value looked like a cache, and raised the wrong guesses of one recording from 39 to 240. Copies now need more
stale reads than unexplained values. A return from a stale value to the current one also counted as an unexplained change, which withdrew a fifth of the proofs on a replica.

| Recording, seed 11 | Stale pairs found before | After | Wrong guesses before | After |
|---|---|---|---|---|
| nginx, idle | 0 of 444 | 95.1% | 527 | 42 |
| nginx, saturated | 1 of 690 | 100% | 939 | 44 |
| Replica, idle | 4 of 10 | 9 | 2 | 2 |
| Replica, saturated | 18 of 38 | 28 | 9 | 7 |

## Queries after a snapshot

MariaDB at REPEATABLE READ found 97.8-98.8% of the read-write orderings. All but a few misses were queries in a transaction that had written, whose result mixes the snapshot with newer rows. Their edges named only
the statement that took the snapshot. Such a query now also precedes later writes, and follows none. That gives 99.95-100%, for 2-4% more edges.

## Interleaved pipelines: what did not help

Five saturated recordings of Redis pipelines, which the check's proxy interleaves per command, had 364 wrong guesses and 98.71% of the orderings. Nearly all are overlapping blind writes.

| Estimate of a command's effect | Wrong guesses | Found |
|---|---|---|
| Spread over the round trip, single commands by the learned share | 364 | 98.71% |
| Single commands spread alike (kept) | 333 | 98.76% |
| Means of a Gibbs sampler that keeps each read's source, 32 or 200 sweeps | 380-385 | 98.60-98.66% |
| The same without noise | 370 | 98.74% |
| A fixed time per command, 100-400 µs | 495-501 | 97.6-97.8% |
| Time that runs slower with more requests in flight | 332-339 | 98.77-98.80% |

The times seem to hold no more information. An edge names a send and not a command, so the check credits it for every pair of commands of which it is true, and a wrong guess then closes a cycle that hides right edges.
An experiment that judged the exact commands counted 558 wrong guesses and found 99.12%. We kept the check as it was.
