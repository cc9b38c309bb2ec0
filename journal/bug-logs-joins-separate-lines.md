# `logs` joined parts of different lines

**Found by** an independent test of the operator's tools.

**Symptom.** If a child ended a line that its parent had begun, "sw1: down" and "sw2: up" became "sw1: sw2: up" and "down".

**Cause.** Lines were assembled for each process, although the processes of a script share its streams.

**Fix.** The writes are merged by time first, and then joined for each stream of a script.

**Cost.** Such a line is tagged with the access that began it.

**Test.** `TestLogsJoinsTheLinesOfAScript`.
