# The first conditions on the statements of `why` were too wide or too narrow

An independent test of those fixes found ten wrong answers. The first four were regressions.

| Wrong answer | Cause | Fix |
|---|---|---|
| A write after a poll was a lost update | An earlier poll counted as its basis | Only a different request counts as an unused second read |
| `no shutdown` hid a half-applied change | Any undecoded command could undo it | Before the failure, only a verb such as `rollback` can |
| An HTTP 500 that `jq` then failed on was omitted | A later child made the error count as handled | That no longer applies to a query |
| A job stuck after `queued` was an error in the script | Any earlier reply unlinked the poll | Only a value that left and returned does |
| A peer "has it" after `POST /rollback`, after `DECRBY`, and after a rollback in a batch of lines | None counted as a possible reversal | Each makes the state unknown, and the text gives both possibilities. `POST /logout` and `/save` do not |
| A peer that answered 409 "does not" have it | Every rejection meant absence | A duplicate leaves the state unknown |
| An empty pop "read" a push | A push never counted as missed | It is no source of an empty read |
| An update of another row was stated as read | An equal value counted as proof | It does only under equal key columns |

**Tests.** `changes_test.go` in `internal/debug/explain`.
