# Causes from evidence, and one table that ranks them

## Problem

`why` made a false statement on 6 of 18 failures from public reports. Each came from a rule that had been added to explain one planted failure:
78 regular expressions, many of them on display text, and similarity or timing where no pattern matched. A finding had 23 flags, one function of complexity 91 graded it, and finished sentences were edited.

## Method

505 failures were recorded once: the 190 scenarios of `test/why`, 266 of `testbed/whycheck`, and 49 from reports. Each change was compared on those recordings, which takes six minutes on five cores.

## What was removed

| False statement | Rule | Replacement |
|---|---|---|
| "No other recorded request reached the service" | Denials from one run, reworded afterwards if a limit was reached | A sentence says what was found. A timeout lists the requests of overlapping runs |
| A timeout of an idle thread, or of a polling interval | Any unfinished or expired wait after a request | A reply was due, the message reports a timeout, or a signal ended the wait. Otherwise it is a note |
| A handshake as a write, "shutdown" as a restart, a path as a lock | Words for claims, releases, capacity and disruption; shared tokens; "kept the service busy" | The decoders' `Action` and `ErrorClass`. Other calls are listed, and get no role |
| A write that did not produce the value, or a row that was not returned | The last overlapping write | The results of counters are compared, and the decoder says which rows were returned |
| A printed reply that "decides the failure" | A trial that only changed the message | Such a trial refutes, if it is exact, and otherwise shows nothing |
| "Failed because of its own code" | Elimination, although the cause may lie in a run that was not searched | "Not identified" |

## Cost

| Of 228 scenarios of `whycheck` that state their kinds | Before | After |
|---|---|---|
| An expected kind | 208 | 187 |
| Another kind | 19 | 35 |
| No cause | 1 | 6 |

Most losses are locks and session limits of undecoded devices, and waits behind a foreign key, a trigger or a view. The removed rules were right on them, since they were written for them.
The answer is now the error or the timeout, followed by the calls of the other script. A contrast with passing starts could give those calls a role again.

## Structure

`graph` states what was recorded, `detect` returns findings, `experiment` adds the results of trials, the table in `finding/rank.go` gives each a tier and a confidence, and `explain` renders.
A new detector returns findings. New evidence is one `Source` and one row of the table. The table changed 2 of the 505 answers: one by a slip that was fixed, and one because an early read that only recency links to the failure is now `unconfirmed`.
The code has 5% fewer tokens and 9% fewer conditions than before, but more lines, since long ones were wrapped. Most of it is still detectors.

## What failed

- Fixing the reported cases was not enough. Of 19 variations that were written afterwards, 7 still had a false statement: a blocking pop or a heartbeat in a daemon thread, an event loop's sleep after an HTTP response,
  `idle_timeout` in a message, a trial that emptied a whole set or changed a count, and Python's listing of its script's directory as a "check". One fix exposed an eighth: a script that hung on a garbled reply had "got past" its failure.
- Waits were judged in two places, by request and by thread. A rule in one only moved the false timeout to the other.
- Ignoring Python's first listing of its directory did not help, since `importlib.metadata` lists it again.
- Treating every decoded "not found" as a conflict blamed another script for Redis's `NOSCRIPT`.

`graph/console.go` still reads words: a text console has no other sign of an error. That `set` writes and `show` reads remains an assumption, which the text states.
