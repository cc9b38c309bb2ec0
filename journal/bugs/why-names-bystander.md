# `why` named a bystander as a holder or a rival

The journal of the waits listed it as a limit. A review of the sentences of `why` then reproduced each row below on real processes. Five were `confirmed`.

| The bystander had | Now required |
|---|---|
| Sent `SET mode pause`, `show dhcp lease`, `show reload reason` or a description with "reserved" | The word is part of a command, not of data or a query |
| Paused Redis for 100 ms, long before | The waiter's own connection was not served in between |
| A slow request beside a slow one or a 503 | The peer never served a request beside the same slow ones |
| An idle session | The wait did not outlast it, and no later connection was served |
| Made 4 requests before a 429 | The waiter's own requests count too |
| Set the key of a request that was retried after "value out of range" or a 503 | The reply or the request speaks of a lock or a conflict |
| Created a VLAN whose creation was retried, or written a status that a clean-up deleted | The write has a sign of a lock: its name, a time to live, or a release by its writer |
| Locked a device, and the lock was released or cleared | No release followed. Deleting a setting is none, and `exit` only may be one |
| Held a Redis lock that had expired less than 1 s before, or whose key had another value | Only leases get that margin. Another value makes the hold a possibility |
| A transaction on another table | The row that PostgreSQL's error names can be one that it locked. String literals name no table |
| Locked a row under another condition | It is stated as a possibility, and is not `confirmed` |
| Sent a command with the same keyword, or updated the row of a duplicate key | A shared value, and a write that can have created the key |
| Added a member to a set whose size was polled | The poll asks whether a key exists |

A hold that only timing or wording suggests now starts with "Possibly". Four expected texts of `TestWhyFollowsWaits` changed accordingly.

**Regressions.** An independent test of the fix found that it lost a reboot over HTTP, the holder of a configuration session whose refusal had no known word, and a holder that had released another lock or set `release-4.2`.
HTTP requests keep their words again, a command that another script got through is a possible hold while its session is open or if it enters a configuration mode (without that condition, a retried `backup` was a lock), and a release must concern the claim.
A served health check also hid the request behind a 503. If the refused request is like the slow ones, only another such request now shows spare capacity.

**Not fixed.** Two requests that are slow together on a concurrent peer, with no other traffic, leave the same recording as on a serial peer. `TestConcurrentSlowRequestIsNoBlocker` is expected to fail.
A claim with none of the listed words is still missed.

**Cost.** Four right `lock_wait` causes of `testbed/whycheck` went from `confirmed` to `consistent`.

**Tests.** `bystanders_test.go` in `internal/debug/explain`.
