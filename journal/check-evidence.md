# The evidence that `fixed` needs

`fixed` was the verdict whenever no attempt failed and no pattern raised a doubt. An independent test that aimed at the code got 19 wrong answers in 68 cases of `check` and `explore`.
In one, the edited scripts found their work done and sent no racing request.

The verdict now needs attempts that read each edited file, lost a reply in the script that met the recorded fault, and reached the racing writes of the failing order. The last condition had three candidates. They were compared on kinds of edits, and only the third was built.

| Condition | Passes wrongly | Withholds wrongly |
|---|---|---|
| The edit sends the requests of the failing order | | Nearly every true fix, since `INCR` replaces `GET` and `SET` |
| It writes every target of the racing writes | | A key for each tenant, a private temporary file |
| That, if it read a data file which may differ from the start. Otherwise one target, or a new one | Code that skips the work and writes a new log | An edit of a setting that removes a racing write; code that then writes nothing at all |

With only code edited, both versions start from the same files, so a weaker condition suffices. A data file can be a setting or a queue that another program has emptied, and no test of its text tells which.

The other decisions are in the notes on [waiters](bugs/check-excuses-failure-after-repeated-read.md), [faults](bugs/check-injects-other-fault.md) and [atomic requests](bugs/check-takes-request-as-atomic.md).
