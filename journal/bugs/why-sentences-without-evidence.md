# More sentences of `why` lacked their evidence

A developer compared each sentence with its condition, and then wrote the 69 failures of `rollbacks.py`, `polling_loops.py` and `compound_failures.py` in `testbed/whycheck`, many of them against the gaps that this had shown.
They are therefore no sample of ordinary failures. An independent test of NETCONF locks found the last row.

| False statement | Now required |
|---|---|
| A device "does not" have a change that it had accepted earlier or whose first attempt had timed out, or a deletion of what it never had | Its earlier requests count, and so does the reason of the refusal |
| A device "has" a change that was not committed, was erased, was refused with "Invalid input", or was a `PATCH` that a `PUT` replaced | Each of these counts. An undecoded change that no read verified is at best `consistent` |
| "Polled" for different long URLs, and "never changed" for different long replies | Shortened summaries are not compared |
| A `confirmed` timeout of 48 ms, because a signal ended a healthy script in it | The wait was much longer than earlier ones like it |
| The first attempt "had probably taken effect", although its retry got "site not found" | The first attempt can cause that refusal |
| "No recorded request wrote it", although the script did so later, or had sent undecoded commands | Neither happened |
| "Each attempt was refused", although one had been served | The count starts after the last reply |
| "Nothing makes it wait" for a loop of connects | There was one attempt |
| A deadlock of a script that had emptied its own queue | The worker is another actor |
| A file lock that a retry got as the cause | No later attempt succeeded |
| An error reply, for output with the line "512 packets input" | The line comes first, or is marked as an error |
| "Nothing orders" the pushes of scripts that ran in turn | The scripts overlapped |
| `confirmed` above a possible blocker of a change | It is `consistent`, as for a read |
| "The request that failed was made from that value", although only an earlier one was | That request has the value, or changes with it |
| A lock request without a reply "was accepted", or kept the service busy long after its script had ended | It got a reply. No later change was accepted |

**Cost.** Seven right answers of `testbed/whycheck` went from `confirmed` to `consistent`.

**Tests.** `conditions_test.go` in `internal/debug/explain`.

**Regressions.** An independent test found that several conditions lost right answers. Those on commits, erasures and refusals were narrowed.
One that unlinked a handled timeout from a message such as "the hold timeout is wrong" was undone. A [later fix](word-timeout-confirms-handled-wait.md) uses a replay instead.
