# One conflict graph, and experiments on it

## Problem

In 0.1.0, `why` matched a list of patterns against the histories of suspect keys and ranked the matches by weights ([explaining-failures.md](explaining-failures.md)).
Each new kind of failure needed a pattern. A harmless race near the failure outranked the real cause, because nothing tested whether the failure depended on it.
When no pattern matched, `why` said that there was no race.

## Options

For finding anomalies:

1. **More patterns and weights.** Rejected: the patterns were right on the examples that they were written for, and on few others.
2. **A graph of conflicts between actors.** Chosen. Nodes are operations with footprints; edges are write-read, write-write and read-write dependencies. A lost update,
   write skew, read skew and check-then-insert are all short cycles, and the name is derived from the shape. `why`, `races`, `history` and `diff` read the same graph.

For deciding whether an anomaly matters:

1. **Data flow by matching values.** Kept only to order the suspects and for the label `consistent`. It cannot see a value that was computed or only branched on.
2. **Replace the reply and see whether the replay diverges.** Rejected: nearly every changed reply diverges, since the script logs it or sends it on.
3. **Replace the reply and align the rest with the recording.** Rejected: the script that passes takes a path that was never recorded.
4. **Fork the replayed process at the reply, and let the copy run to its end against a simulated kernel and stand-in peers.** Chosen. The result is an exit status.
   The copy must fail as recorded with nothing changed, and only status 0 confirms. An unchanged failure refutes a finding only if the substituted reply is exactly
   what the other order would have given.

## Accuracy

`go test ./test/why -all` records failures of real clients and services among harmless races. The scenarios were written in batches, and each batch was scored before any fix for it.

| Set | Right at the first attempt |
|---|---|
| Batch 1 | 50 of 62 |
| Batch 2 | 14 of 25 |
| Batch 3 | 15 of 25 |
| Batch 4 | 10 of 12 |
| Batch 5 | 4 of 9 |
| `testbed/whycheck`, first set, written without sight of the code | 46 of 60; 10 undecided; 4 wrong, 3 of them labeled `confirmed` |
| `testbed/whycheck`, second set, after the fixes for the first | 26 of 43; 9 undecided or incomplete; 8 wrong, 3 of them labeled `confirmed` |

All but the second set pass after the fixes, which says little about new failures. The first-attempt rates are the estimate for those.

## Speed

24 scripts of 222,000 requests (11.2 million accesses), load average 40 to 47.

| Command | Wall time |
|---|---|
| `why --experiments=false` | 1.3 to 3.2 s, with about 5.5 s of CPU |
| `why` | 4.8 to 5.5 s |
| `races` | 5.1 s |
| `history --key` | 1.0 s |
| `diff` | 7.0 s; 45 s in the first version on the graph |

## Wrong guesses

- That an unchanged failure refutes a finding. A change that was never applied looked the same, so a trial now reports whether it was.
- That any reply can be rewritten exactly. Where a row goes in a list, how it changes a sum, and which bytes hold a `jsonb` value are not known. Such trials may confirm, but not refute.
- That the control is a formality. Some copies departed from the recording with nothing changed, and would have confirmed anything.
- That a copy needs no children. A shell forks for nearly every comparison, so a child now runs up to its `execve`.
- That every cycle is a finding. A heartbeat key that every script touches closed cycles between unrelated requests.
- That a condition on a column identifies a row, and that a blocking pop which returns late is an early read.
- That the script is to blame once every suspect is refuted. A race that the graph misses looks the same, so that finding is `unconfirmed`.
- That a failed `rename` is the cause. `mv` first calls `stat`, and the race is on that read; a failed `unlink` or `rename` is now a read of an absent file.
- That the last error before the exit matters. Libraries poll, search `PATH` and remove temporary files on the way out.
- That a success in place of an error confirms who caused the error. It passes for any error, so a `CHECK` violation by literal values and a script's own duplicate now name no other actor.
- That finding no conflict makes a value merely unexpected. Where recorded requests changed the peer in ways that the graph cannot show, that finding is `unconfirmed`.
- That a cycle matters if one of its edges does. A write cycle now counts only if the failing script read both footprints.
