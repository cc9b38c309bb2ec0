# A greeting counted as the reply to a command that timed out

**Found by** an independent test of the connectors.

**Symptom.** `socat -t 1` sent a command to an undecoded agent, received only its greeting, and timed out. `history` showed the command as acknowledged, and a `likely` edge put it before a read that returned the old value.

**Cause.** Any bytes that followed an undecoded request were its complete reply.

**Fix.** The last request of a connection has an unknown outcome if the client then waited on that socket for 10 ms or more without a result, and never read the end of the stream. Later requests follow it by a guess.

**Cost.** A client that always waits for silence, such as `nc -w 1`, gets an unknown outcome for its last request even if the reply was complete. So does an event loop that sleeps after the only request of its only connection. The calls cannot tell these from a timeout.

**Failed attempts.** The first version linked such a request only to answered ones, so two clients that both waited for silence had no edge (`TestClientsThatReadUntilTimeoutAreOrdered`). An independent check of the fix found that.

**Test.** `TestGreetingIsNoReplyToTimedOutCommand` in `internal/analysis/causal`.
