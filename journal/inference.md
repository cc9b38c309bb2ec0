# Inferring order when values repeat

**Problem.** Checkers such as Elle choose their workload so that each value has one write. Scripts write `up`, `down` and `1` again and
again, a lost update writes the same value twice, and the initial value is not recorded. In the scored workload (four values), a value
that only one write produced explains 1,568 of 43,963 edges. Live replay needs more than the edges that are certain: it needs one complete
order per key that reproduces every reply.

**Decision.** Separate finding an order from grading it. A bounded Wing-Gong search finds a linearization of each key. Each of its edges is
then graded by evidence that does not depend on the search: whether one write alone could have produced the value, whether a write and its
readers lie before another's, whether the times are disjoint. `proven` edges are emitted before the search, so clocks cannot change them.

**Against sorting by timestamp** (share of write-read and read-write orderings found; method in docs/inference.md):

| Run | Sort by send time | Search |
|---|---|---|
| Redis, 5 ms pauses | 99.96% | 99.99% |
| Redis, no pauses | 92.55% | 97.36% |
| Simulated, hosts 50 ms apart | 71.18% | 99.87% |

On one quiet host the baseline is nearly as good, and for opaque requests it is about as good (96.44% against 96.82%). What it cannot do is
say which edges are right: no `proven` or `likely` edge was wrong in any run.

**Where in the round trip is the effect?** The estimate decides only guesses. The first version used the midpoint, and lost to the baseline on
real Redis (99.84% against 99.95%), because a reply also waits for its client to be scheduled. Share of guesses that are right, on the same
three recordings:

| Estimate | Redis | Testbed store | Device |
|---|---|---|---|
| Midpoint | 87.6% | 91.1% | 80.7% |
| A quarter of the round trip | 92.4% | 90.4% | 79.8% |
| **An eighth** | 97.6% | 90.0% | 78.9% |
| The send | 97.6% | 89.0% | 77.2% |
| Midpoint, at most 200 µs | 92.8% | 89.0% | 77.3% |

The testbed delays both directions equally, which favors the midpoint. Real servers matter more, so it is an eighth.

**What failed.** The test that found these executes 6,000 saturated histories against an empty model store, in a random order that the
edges allow, and compares every reply.

- Modeling a list by its length let two pops swap (9 of 200 histories). The search now tries first in, first out before it falls back to lengths.
- 70 of 6,000 still failed. The wrong guess was that the backtracking budget was too small: a memo of refuted positions and a sixteenfold budget
  left the rate near 1%. Tracing showed the search giving up after as few as one dead end. A read that only saw that the key existed
  (`SETNX` returning 0) was postponed behind one write and never tried again before another. Such reads are now ordinary choices.
- Linking the n-th pop of a repeated element to its n-th push contradicted the linearization and made a cycle. Those edges now come from the search.
- One history in 6,000 remains. On two hosts, each key's order is valid within the clock error, but two of them form a cycle. Searching all keys
  together would fix it and give up the partitioning by key, so it stays, and the rejected edge is reported.

**The initial value.** A unique written value may equal the unrecorded initial one, so uniqueness alone is only `likely`. It is `proven` if
some read shows a different initial value, if the reader had already seen another state, or if the write was acknowledged earlier on the same host.
