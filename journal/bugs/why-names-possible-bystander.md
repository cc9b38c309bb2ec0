# Open: `why` says that a bystander "possibly" kept a peer busy

A review of the sentences of `why` found it.

**Cause.** B sends a command that takes 3 s, and A's command times out meanwhile. A peer that serves one request at a time, and a concurrent one on which both are slow, leave the same recording.

**No fix is possible** without further traffic, which `why` uses if there is any. The test below and the case "peer that is busy with an earlier request" of `TestWhyFollowsWaits` have the same events at the same times,
apart from the words of the commands, and expect opposite answers. Omitting the sentence would lose every true blocker of a serial device.

**Test.** `TestConcurrentSlowRequestIsNoBlocker` is expected to fail.
