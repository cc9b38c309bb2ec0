# `history` showed a console's own output as a reply

**Symptom.** On an undecoded console, a slow banner or a log line appeared as the reply to a command, with the outcome `acknowledged`. The real reply appeared beside the next command.

**Cause.** The opaque decoder pairs by turns, and nothing said that this is an assumption.

**Fix.** The decoder grades each pairing by the peer's echoes, by output before the first request and by pauses. It takes no meaning from words. `history` shows the grade.

**Test.** `TestHistoryStatesHowUndecodedRepliesArePaired`.
