# A greeting hid the timeout of an event loop

**Found by** a review of the documented limits.

**The recording cannot decide it.** A script sends an undecoded command, waits for up to 10 s, receives a line, waits for 1 s in vain, and closes. Two programs make these calls:

1. The line is a greeting, and `wait_for(reader.readline(), 1)` times out.
2. The line is the reply, and `asyncio.sleep(1)` follows.

The socket stays registered in both. Calling both unknown was [tried and undone](asyncio-reply-shown-as-unknown.md). Inference treats the request as unanswered.

**Fix.** `history` marks the request with "answered, or a greeting".

**Test.** `TestHistoryStatesHowUndecodedRepliesArePaired`.
