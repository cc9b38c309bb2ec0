# Sentences from typed facts

`why` made a false statement on 10 of 30 unseen failures, and after those were fixed [on 6 of 16](why-false-statements.md). Each detector wrote its own prose, so each could claim more than it had checked.

## Decision

Only `debug/explain/fact` can make a sentence. A constructor takes the evidence and no text: recorded requests, operations in their order, a replay's changes and result, or counts.
The verbs of a conflict come from the decoded operations. A denial names what was searched. The assumptions are a closed list.

A detector can still choose irrelevant facts or a wrong kind, and a decoder can still be wrong. So the heading can be false while each sentence is true.
One table, `finding/rank.go`, limits that. `confirmed` needs a replay that exits with 0, or an uncaught exception with the error's text. Being the last error gives only a lead.

## What was removed

Rules that gave a script a role from words or timing: the states of a peer, blockers among threads, semaphores, queues and quotas, merged requests, uncommitted changes, and values that a message quotes or a script remembers.
Their calls are now quoted without a role, or found by [the comparison with passing starts](passing-starts.md). The poll of a file through one descriptor is no longer named.

## Cost

Fewer answers without passing starts: 7 scenarios of `test/why` now accept an `unconfirmed` lead, and 3 needed passing starts.

The package did not shrink. It has about 15,600 lines without tests, from 15,382, against a target of under 13,876.
The detectors lost about 800 lines, and the facts and the comparison added about 1,350.
