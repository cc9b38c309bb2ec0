# Failure rules missed a worker's later errors, and logs with other names

An independent test of the on-call workflow resolved a worker's group, and the worker repeated the error ten times. The group stayed `resolved`, and `--since` was empty.
Only the first match of each start and group was saved. A further record now has the time of the latest match: at once if that reopens the group or the script has ended, and otherwise at intervals of a minute to an hour.

The same test logged to `worker.err`, `error_log` and `worker.log.2027-01-10`, which no rule searched, since only `.log` counted. Rules now also search files that are appended to, are a redirected standard output, or have such a name.
The message of a failed script still comes only from the narrower set, so that existing groups keep their IDs.

Tests: `TestWorkerThatRepeatsItsErrorReopensItsGroup` and `TestRulesSearchLogsOfAnyName`.
