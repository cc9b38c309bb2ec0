# A new failure hid in a known group

An independent test of the on-call workflow found that 401 and 503 shared a group in six common forms, such as `<Response [401]>`. A number counted only directly after one of six keywords.
The rule is now the reverse: a number that is an HTTP status from 300 on counts, unless its neighbors show it to be a port, a line, a count, a duration or an argument. A wrong guess splits a group, which is the safe error.

Unrelated errors also shared a group inside `asyncio.TaskGroup`, after a handled exception that was logged, and if an exception's text started with a newline.
The message is now the first member of an exception group, an error that a later write reports, and the first line of the text.

Cost: such failures get new groups once, and are reported again. A last line such as "Done: 3 ok, 1 failed" still hides an earlier error, as does a handled exception before a message without a word such as "error".

Tests: `TestDifferentErrorsHaveDifferentGroups`, `TestMessagesOfOneBugShareAGroup` and `TestFind`.
