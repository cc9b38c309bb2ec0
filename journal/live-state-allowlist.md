# A live replay claims its final state only for an allowlist

**Problem.** Regular expressions guessed whether a Lua script used an order or a choice of the server. Each fix for a false `reproduced` caused a false `undecided`, and the reverse.

**Decision.** The safe direction is `undecided`. `redis/lua` lists the calls of a script, and each must be on an allowlist. If it cannot follow the script, each call must have a literal name from that list.
`reproduced` states only that the replies matched, and `live_state_verified` is a separate claim.

| Option | Result |
|---|---|
| Recognize more forms | Rejected: the property is undecidable |
| `undecided` for every script that `redis/lua` cannot follow | Rejected: a loop over `LRANGE` is common, and its literal names suffice |
| `undecided` for every SQL and HTTP replay | Rejected: exit status 3 would say nothing. They get a notice |
| `undecided` for a Redis write that only a probe withholds | Taken, since the search decides the usual case. Flushes keep their rules: including them made 8 correct test histories `undecided` |

**Cost.** 10 scripts of the tests that ignore the order of `SMEMBERS` or `KEYS` are now `undecided`. The four known issues about a needless `undecided` are now documented behavior, and their tests are deleted.
No request is sent differently, except that an argument such as `EX` now also marks the keys of a script as expiring.
