# Alerts were lost without a delivery

Independent tests and a review found these ways in which a new group of failures was never posted.

| Trigger | Cause | Fix |
|---|---|---|
| One of two groups of stores is down | Triage was a callback of the retention pass, which needs every group | Each store also reads its own group's changes, and observes the runs that no pass has seen for 12 s |
| Nearly full stores | The group was opened only after the run had been packed | After 45 s or two errors, a failure is saved as pending and reported as unread |
| The first run is removed while the webhook is down | `reported` was saved although nothing was sent, and only one failure was noted | Only a status 2xx saves it. Eight failures are noted, and then one in 12 hours |
| The responsible store lacks the URL, as after `add-group` | It saved `reported` too | It saves `logged`. Every store with the URL then delivers, in its own turn of 2 s |
| The error is that of a step under `sudo` | Triage followed only forks | It uses `event.ProcessTree` |
| A timeout before Linux 6.15 | Triage tested `WaitStatus > 0` | `Process.HasFailed` is the one definition |
| A host's clock is an hour ahead, or two days behind | Its time resolved the group, or made it too old to report | The time is corrected as in the index of the starts, and is never in the future. An old failure that the stores have just received is reported |
| One store's clock is two days ahead | The responsible store took its failures for too old to report or search | Ages go by the median of the stores' clocks |
| Two files give one group different names | Runs were assigned by a hash of the name, so neither group maintained some | The hash takes the name in the saved list of groups |
| A misspelled key in the file of a running store | Each child process read the file again | Children inherit the store's copy. A run also no longer expires while its search is outstanding |

The first attempt at the outage sent three of four reports. With one store of the other group still answering, a listing does not count that group as absent, so records were still sent to it. Triage now probes the stores first.

The same change gives a record's name one parser, so that a limited reader sees the matches in its runs. It honors `Retry-After`, and does not save a failure whose events may be in an absent group.

Cost: two new kinds of record, which 0.5.0 ignores or lists without a message. During an outage a known group may be reported again. A group without a webhook gains up to two records a day while it keeps failing.

Tests: `delivery_test.go` and `describe_test.go` in `internal/debug/triage`, `TestRunsAreObservedWhileAnotherGroupIsDown`, `TestFilesThatNameAGroupDifferentlyAgreeOnTheGroupOfARun`, `TestRunDoesNotExpireBeforeItIsObserved` and `TestMistakeInTheFileOfARunningStoreStopsNoReport`.
