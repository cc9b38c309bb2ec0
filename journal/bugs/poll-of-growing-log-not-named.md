# `why` called the poll of a growing log a non-repeatable read

**Cause.** A poll was looked for only among inputs that no other actor wrote, and any two reads with a write between them were an anomaly.

**Fix.** A file that a process follows is a poll whoever writes it, and its attempts form no anomaly. The attempts of one process count only if it slept or polled between them, so lookups in a rewound file are no timeout.

**Test.** `TestIdleWaitIsNoTimeout`.
