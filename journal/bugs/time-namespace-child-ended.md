# A live child in a time namespace was recorded as killed

An independent test of the client found that a child under `unshare --time --monotonic=-10` lost its later events, with no gap.

The agent compared the kernel's start time of the PID with the child's own clock, and took the PID for reused. It now skips that check for a process with other clock offsets than its own.

Test: `TestChildInTimeNamespaceIsRecordedToItsEnd`.
