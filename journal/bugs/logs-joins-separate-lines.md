# `logs` joined parts of different lines

**Found by** an independent test of the operator's tools.

**Symptom.** If a child ended a line that its parent had begun, "sw1: down" and "sw2: up" became "sw1: sw2: up" and "down".

**Cause.** Lines were assembled for each process, although the processes of a script share its streams.

**Fix.** The writes are merged by time first, and a descendant may then continue a line. A first attempt joined the writes of all processes of a script, which mixed the lines of parallel children.

**Cost.** Such a line is tagged with the access that began it.

**Test.** `TestLogsJoinsTheLinesOfAScript`.
