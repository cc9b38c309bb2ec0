# `why` made false statements about polls, rollbacks and killed children

A review of the sentences of `why` found them, with new failures of retry loops, pollers and undecoded devices.

| False statement | Cause | Fix |
|---|---|---|
| "polled 257 times" for 400 polls | The count stopped at a bound | The bound is 1,000 requests, and the count then says "at least" |
| "nothing makes it wait" for a poller | No condition | "did not read it again" |
| "did not write it again" for a worker that repeated its value | Equal writes were ignored | "did not change it in time" |
| A late `SET job failed` was a `confirmed` early read of a poller that awaited `done` | The message confirmed only the wait | Only a replay confirms it |
| A loop that `timeout` had killed "waited for its child sleep" | The interrupted pause outranked the loop | The loop is the cause |
| A `confirmed` duplicate retry, although the list had the element once | The trial that undid the insert added an element | It only removes one, and such a list excludes the finding |
| "went on without that change", although the device showed it | A `% Warning` counted as a refusal | A later read of the value contradicts it |
| "no recorded request changed it" after the script's own `rollback` | The command had no footprint | It is named |
| `terminal length 0` overwrote a value | Every command of unknown effect counted | Such a cause is `unconfirmed` |
| An earlier attempt, which `timeout` had killed, was another waiting request | Its end had the time at which the agent noticed it, 4 ms after the next child had started | A reaped child ends before its next sibling starts |

An independent test of these fixes found two regressions: one page of a list hid a duplicate retry, and a timeout of `nc` after a whole line was `unconfirmed`. A list with a query string no longer counts, and that timeout is routine only in a poll.
It also found that a loop with pauses of over 2 s was no poll, that a mutation of another size shifted the later binary replies, and that shell code was named as a field. The last fix was checked only with that test's script.
Accepting long pauses then made passed health checks a timeout. They no longer count if their replies are discarded, and a sleep of over twice the interval is no pause.
The same test found the result of a polled job reported as a non-repeatable read, and a peer that still "has" a key after its time to live. The first is now `observed_write`, and the state of a peer now takes expiry into account, and also the deletion of a parent URL, which that test found too.

**Tests.** `TestStatementsOnRetriesAndPolls`, `TestKilledChildPrecedesTheNextOne`, `TestMutationKeepsSizeOfBinaryReply`.
