# Open: `unsolicited-line-counts-as-reply`

**Found by** a review of the documented limits.

**Symptom.** A console sends a greeting or a log line, and never answers a command. `history` shows the command as acknowledged, with a label of doubt.

**Cause.** In an undecoded protocol, what follows a request is taken for its reply.

**No fix is possible.** [An answered request can give the same recording](asyncio-greeting-hides-timeout.md). Calling both unknown was [tried and undone](asyncio-reply-shown-as-unknown.md).

**Test.** `TestHistoryTakesNoUnsolicitedLineForAReply` in `internal/debug/explain` is expected to fail.
