# Several commands showed a secret that Reprise knew

An independent test of the operator's tools found these.

| Where | Cause | Fix |
|---|---|---|
| `history --since`, `why`, and `-p SCRIPT@RUN` | Secrets were learned only from the selected scripts of the other run | A combination names the recordings that it has in part, and the engine learns all of theirs |
| `check`, `explore` and their JUnit files | A secret that a summary had cut was masked only at the end of the text | It is masked before every ellipsis |
| `failures`, its page and the webhook | The message was masked once, by whoever read it first | The record says which patterns and how many segments masked it. If there are more by now, it is masked again with the run's secrets before it is shown, or withheld |
| The webhook's message | It lacked the secrets of the runs that its cause came from | The search for the cause masks it again |
| The path of a Unix socket in `dump` | It was not masked | It is |

Applying a new pattern to the saved text alone would miss a secret that the pattern recognizes elsewhere in the run, or that the saved text has cut.

Cost: a command that shows a script of another run reads that whole run once, unless the stores have published its secrets. After a pattern is added, `failures` reads the latest run of each group until that has a newer failure.
A large run is not read again because it has grown, so a secret that only a later script of it identifies stays in the saved message.

Tests: `TestNoCommandPageOrReportShowsASecret`, which fails for a command that it does not list, and `TestSavedMessageIsMaskedWithLaterPatternsAndScripts`.
