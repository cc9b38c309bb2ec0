# Inferring order when values repeat

The search has since been extended to several keys; see [footprints.md](footprints.md).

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
- One history in 6,000 remained (seed 2989). On two hosts, each key's order was valid within the clock error, but two of them formed a cycle.
  The wrong conclusion was that only a search over all keys could fix it. Linearizability is local because real time is an interval order;
  "before by more than the error, or on the same host" is not one. The search now takes the estimated common clock as exact, and uses the
  error only to pass a dead end. 40,000 histories passed. It is still no guarantee where one key's values force the error.
- The first version of that reset the backtracking budget at each dead end. A real recording whose clock samples were removed, and whose wall
  clocks were 50 ms apart, then spent minutes on one key. With one shared budget, 8,000 simulated requests of that kind take 4.2 s of CPU to
  index and score (3.9 s before the strict search), and 65% of their orderings are found (67% before; 69% by timestamp).

**The initial value.** A unique written value may equal the unrecorded initial one, so uniqueness alone is only `likely`. It is `proven` if
some read shows a different initial value, if the reader had already seen another state, or if the write was acknowledged earlier on the same host.

**Saturated servers: 99% is missed.** With no pauses, 12 to 13% of the orderings are found only through guesses, and 77 to 86% of those are
right. On one such recording of each service (write-read and read-write orderings found):

| Estimate of the effect | Redis | Testbed store |
|---|---|---|
| An eighth of the round trip | 97.11% | 98.42% |
| A third | 97.06% | 98.56% |
| A half | 97.00% | 98.53% |

By time alone, the exit of the send is no better than its entry (91.2% against 91.1% on Redis). MONITOR shows why. A busy Redis serves a batch of
connections in about the order of the previous batch, whenever their requests arrived, and replies in reverse. In that recording 484 of 41,825
orderings (1.2%) are a read before an overlapping write of the same value that was sent first: neither values nor send times can find them.
Reversing requests whose replies are under 200 µs apart raised the score of times alone from 91.1% to 96.6%, but 50 µs gave 92.5% and 800 µs 90.6%.
That constant fits one server at one load, so it was not built.

**Opaque writes that overlap.** `why` used to correct the index from the value that was read back, while replay followed the wrong edge. Now commands
of the form VERB KEY VALUE go through the same search, whose order only moves their estimated effects, so the edges remain guesses. With no pauses
the device went from 97.01% to 98.52% (two recordings; times alone gave 96.6% on both).

**Descriptions shared across fork.** The scan reads each process alone, but a shell sends a request that `head` receives, and `flock 9` locks in a
child that exits at once. Decoding the merged connection in every process would be quadratic in the number of subshells. Instead, a script with
children is first read for as long as a child holds an inherited socket or file, and each shared connection is decoded once. A script without
children pays nothing. Making `stat` an access would renumber every recording, so it is attached to the next access.

**Real clock skew.** A time namespace moves only CLOCK_MONOTONIC, so the test gives each agent one, with its own boot ID, and steps the wall clock in the
recorded samples. Writing it showed that a script in another time namespace than its agent had its times converted with the wrong samples. The agent now
refuses such a script.

**Stale indexes.** The file name had a version that had to be increased by hand. Hashing the sources of the rules would need them embedded, and a list of packages
kept up to date. The Go build ID covers both and the dependencies. Its cost is that any new binary indexes again, and does not use an index that a store with another
binary has published. That cost was too high: an engineer's binary rarely equals the stores', so the published index was almost never used. The
name has a version number again, now guarded. Digests of the index of every scenario test, of generated runs and of the decoders' golden files are checked in
with the version, and `-update` refuses to change one unless the version has changed. A checked-in index file guards the format. A change that no test
observes still escapes.

**Calls that made no edge.** Comparing the call table with the matching code found recorded signals from `sigqueue`, `tkill` and `pidfd_send_signal`
without an edge, and semaphores with none. A post is now matched like an equal datagram: the n-th wait follows the n-th post that was entered before it
returned. That is true on one clock whatever the initial value was, but the value is not recorded, so the edge is `likely`.

**Saturated servers, again.** After the search was made faster, one recording of each service on 10 busy cores gave 98.79% for Redis and for the testbed
store, and 98.47% with skewed clocks. The rules had not changed, so the difference from 98.0% is that of the load. Learning the order within a batch of
replies from the pairs that values do order was considered, and not built: it needs a second pass over every key.

**Scoring HTTP and SNMP.** The first HTTP recording failed the scorer with a cycle between requests. A JSON document is a key and each member a field. Fields were ordered by their values,
and the whole key, whose observations are erased once it has fields, by time alone. So a guess put a `GET` before a `PUT` while the member showed the opposite. The graph had no cycle,
because each operation is its own effect. If every request has the whole content, the fields are now left out. SNMP needed no change. Neither had a wrong `proven` or `likely` edge.

**Terminals.** Three designs were considered for matching the two ends of a pseudoterminal:

1. Model the line discipline from the recorded `termios`. The settings are not all recorded, echo interleaves with output at times that no process sees, and a flush drops an unknown amount.
2. Count only printable bytes, as offsets. One erased or flushed character shifts every later match, and echo shifts all of them on the master.
3. Use time. Both ends share a clock, so "entered before the read returned" includes every true source and cannot close a cycle. Built.

Alone, the third would make every edge inferred. Comparing the last four printable bytes narrows most reads to one write. It can be wrong when a partial read ends, by chance, like a
later write that was already entered; that edge is still true in time. glibc's `openpty` opens the slave with `TIOCGPTPEER`, which the descriptor table had not known, and ssh
reads passwords from `/dev/tty`, so the table now follows the controlling terminal. An `eventfd` is a stream whose bytes are its counter.

A review recorded and replayed seven programs seven times each: bash with job control under pexpect, pexpect in three threads, expect, nested `script`, multiprocessing with asyncio,
`eventfd` with `signalfd`, and Perl's `semop`. All 49 replays reproduced, and no edge was rejected. Reading the code found two faults that those runs did not:

- The edge to a poll was checked against the time of the next receive, not of the poll. A script that saw `POLLHUP` on a FIFO and then started another writer got an edge from the
  write to the earlier poll, which closed a cycle of recorded edges and halted the replay. So did data from an unrecorded writer. A poll now keeps its own time, in a record of
  its own so that transfers without a poll stay at 24 bytes, and `addAccessEdge` drops every edge that runs backward on one host.
- A slave whose master was not recorded was paired with an earlier, closed master of the same number, and got recorded edges from it.

`TestSubscribersLeaveAfterTheirMessage` failed on two overloaded cores. Its publisher reads the reply late, so the search guessed subscribe, unsubscribe, publish. The guess closed a
cycle and was rejected, and with it went the only path from the subscribe to the publish; a 50 ms `BLPOP` usually hid that. A delivery now ends the interval of the one publish that
has its content. With repeated content the path can still be lost.
