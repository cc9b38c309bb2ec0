# Open: a greeting hides the timeout of an event loop

**Found by** a review of the documented limits.

**No fix is possible.** A script sends an undecoded command, waits for up to 10 s, receives a line, waits for 1 s in vain, and closes. Two programs make these calls:

1. The line is a greeting, and `wait_for(reader.readline(), 1)` times out.
2. The line is the reply, and `asyncio.sleep(1)` follows.

The socket stays registered in both. Calling both unknown was [tried and undone](asyncio-reply-shown-as-unknown.md). Inference treats the request as unanswered, so only the outcome in `history` can be wrong.

**Test.** `asyncio-greeting-hides-timeout` in `test/reproducers` is expected to fail.
