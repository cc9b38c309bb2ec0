# Rival sources, assumptions and the fault fuzzer

## Problem

Six known issues were edges that a trigger, a cache, an unrecorded writer or an old time to live reverses or hides. Their tests could never pass, since the opposite order gives the same recording.
`proven` overstated those edges. Separately, a fuzzer that dropped requests had found 27 reversed edges, was not kept, and was never rerun. The source of a value was chosen by a chain of vetoes,
written once for answered writes and again for unanswered ones.

## Design

Each observed value has a set of rivals: the kinds of sources that evidence does not exclude (`infer/rivals.go`). A source is evidence only if the set is empty. The kinds that no evidence can exclude are assumptions.
`gradeEdge` attaches those on which the direction depends, and an edge whose assumption `inference.toml` denies falls back to its times or becomes a guess.

| Option for the assumptions | Result |
|---|---|
| A table in the manual, by confidence | What existed. It cannot say that two disjoint writes assume nothing, or that an etcd revision does not unless its reply was lost |
| Derive them from the rule when an edge is read | Needs the kinds of both operations and their overlap, which the index lacks |
| Eight bits in each edge header | Chosen. As a varint the header would take up to 5 bytes instead of 2, so a block now keeps a table of recent headers. The index of 6 million generated events fell from 54.1 to 52.1 MB |

The bits also suit inference in periods. Later requests add rivals or refute an assumption, and both only lower a grade. So a period could amend earlier ones with a refuted set for each label, applied when an edge is read,
as withdrawn proofs already are. That is not built.

`Operation.Revision` held ten kinds of numbers. Separate fields would have grown each operation from 96 bytes, so it is one operand with a kind. The edges of 50 recordings of the order check were byte for byte the same afterwards.

## The fuzzer

A proxy that delays real requests gives histories that no seed repeats. Instead a simulated clock schedules the requests, which run one at a time on the real server. The history then either becomes a synthetic log,
at about 200 a second on one core for Redis and 30 for PostgreSQL, or is played to recorded scripts. Histories are short, because one stale read or unknown writer lowers the grades of a whole component and hides other faults.
Each uses three to eight templates, so that rare pairs meet. A quarter break one assumption on purpose, which tests the labels.

| Reversed edge | Cause | Fix |
|---|---|---|
| A statement that waited, before the holder of its lock; 3 to 5 in 1,000 SQL histories | A session that timed out on a statement never released its locks | Its unanswered request is a possible release |
| A dropped `INCR` before a read | It was given the value that was read, and counted as certain because exactly one other write had that value | Only a value that the request states can establish it |
| A dropped `HSETNX` before a read (`proven`) | The initial state was first seen only to exist, and was not refined | It is refined, and a read before the write refutes uniqueness |
| A `GETDEL` before a lost `SET NX` (`proven`) | The condition of an unanswered write counted as observed | It does not |
| A `DEL` of a lock before the next `SET NX` | `FLUSHDB` or another delete had removed it | Any other possible removal is a rival |
| A `PUT` before a `GET` | An unanswered `PUT` had stored the same document, with a member that the server added | Its value is unknown |
| A snapshot before a commit | The isolation level was only assumed | Such a value is evidence in neither direction |
| A shorter `APPEND` before a longer one; 1 in the first 90,000 histories of new seeds | A `FLUSHDB` lay between them | Lengths then give only guesses |
| An unanswered etcd put, with an unrecorded writer | Its revision comes from a value, and the edge stated no assumption | It states one |

**Wrong guess.** The 10 s after which an unanswered write stops being a rival were counted up to the read. A prompt but unanswered write is still the last one however late the read comes, so they now count up to the candidate write.

**Cost.** On the same 50 recordings of the order check, which has no faults, the rules before and after find the same 280,426 of 280,840 orderings, with equally many `proven`, `likely` and wrong edges.
