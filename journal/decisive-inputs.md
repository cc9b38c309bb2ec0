# Finding the input that decides a failure

## The problem

`why` enumerated conflicts from decoded footprints, and tested each with the reply that the other order would have given. On failures that it had not seen, it
went wrong in three ways that no further pattern would fix ([why-check.md](why-check.md)):

1. **The other order's reply often cannot be written down.** Then nothing was tested, and the last thing that the script had learned was blamed.
2. **Footprints miss dependencies.** `discard` has no key, a login revokes a session, and one service feeds another. The miss was printed as "an unrecorded client".
3. **The last input is often a symptom.** The script built that request from an earlier value, or the peer's state lacked a change that had been refused before.

## Options for finding the decisive input

| Option | Result |
|---|---|
| Taint tracking of machine code | Not built. It needs an x86 emulator with vector instructions, and would still miss control dependence |
| A slice of the script's source | Not built. It works for one language at a time, and fails where an ORM or a template sits between the request and the check |
| Garbling a reply | Rejected. Any script that parses the reply then fails differently |
| Mutating one value and keeping the framing | Chosen |

`reply.ListMutations` changes one cell, JSON member, number, word, line or row. Its dictionary holds the values that were written to the key, the words that the
exception quotes, and the literals of the script, nearest first to the line that failed. Up to 64 mutations of each of 8 inputs run, one replay per input in parallel.
They run only if no exact trial has decided the failure.

Whether the failure depends on an input and who wrote that input are then separate questions. A conflict is credited only if its write can have touched the decisive field.

## Writers without a footprint

When a peer's answer differs from the last known state, one of the requests in between changed it, or nobody that was recorded did. `interference.go` ranks those requests:
one that names the key or the value at any peer, one that repeats a step of the actor's own, one of unknown effect, and any other. The finding is `unconfirmed` if the best
candidates come from several actors or merely share the peer. An error keeps its own heading, and the request in between is only said to have possibly caused it.

## Following a symptom back

`provenance.go` links a finding to a later error or decisive value if the finding's value appears in that request, if its trial changed that request or an earlier write to
its state, or if it is a refused change that the script did not repeat.

## Wrong guesses

- That another error at the same line shows a dependence. `"4" + 1` raises another `TypeError` if the key is absent, and a harmless lost update was blamed. It now counts only for
  a mutation that supplies a missing value.
- That any mutation which ends with status 0 counts. A garbled counter made a shell script leave early. A trial that skips a later query of another peer does not count.
- That a changed message counts for any input. git prints whatever is wrong with `packed-refs`.
- That an unchanged failure refutes a conflict whenever the reply was exact. A stand-in answers a changed query as recorded, so a stale cache entry that selected the wrong port was
  "ruled out". A trial is now incomplete if it changes a query, or a command to a peer without a decoder that is queried later. So is a success in place of a write that is read back.
- That an error matters if a success in its place passes. redis-py handles `NOSCRIPT` and repeats the request.
- That probing every suspect is affordable. In series it took 148 s on a set that had taken 58 s. It now runs in parallel, and only when needed.
- That the script's standard error has its message. A child's is often discarded or captured, and a traceback may go only to a log file. Both are in the recording.
