# An echo counted as the reply if the script sent `quit` after a timeout

**Found by** an independent test of the clients and connectors.

**Symptom.** A command that was still running had a `likely` edge to a read of the old state.

**Cause.** A timeout was applied only to the last request of a connection.

**Fix.** A reply that only repeats the request and precedes a timeout leaves the outcome unknown. Other replies stay acknowledged, since many scripts read until the device is silent.

**Cost.** None was measured.

**Test.** `TestEchoBeforeATimeoutIsNoReply`.
