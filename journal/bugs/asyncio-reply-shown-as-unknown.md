# An answered request had an unknown outcome if an event loop then slept

**Found by** an independent check of the fix for greetings.

**Symptom.** `history` showed the only undecoded request of an asyncio client as `unknown`, if it slept before it closed the connection.

**Cause.** Any empty `epoll_wait` counted as a timeout of that request.

**Fix.** The wait counts only if it lasts to the deadline of the wait that delivered the first bytes, or if there was no such wait. Otherwise the request is acknowledged. The calls still cannot exclude a greeting, so its edges stay guesses.

**Test.** `TestSleepOfAnEventLoopIsNoTimeout` in `internal/analysis/causal`.
