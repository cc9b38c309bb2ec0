# A `show` command that timed out was replayed before its cause

**Found by** an independent test of the clients and connectors.

**Symptom.** One script shut an interface down, and the query of another then timed out. There was no edge.

**Cause.** An unanswered command lost its reads, and a request without operations is not ordered.

**Fix.** It reads the device's state.

**Cost.** None was measured.

**Test.** `TestUnansweredShowCommandIsOrdered`.
