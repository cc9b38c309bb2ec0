# An agent that could create no ring reported that it was ready

**Found by** an independent test of the operator's tools.

**Symptom.** With its ring directory deleted or full, the agent refused every script, while `/health` and `doctor` succeeded.

**Cause.** Neither looked at that directory or the socket.

**Fix.** The agent's health includes the directory and its free space, and its readiness the socket.

**Test.** `TestAgentIsNotReadyWithoutItsRingDirectory`.
