# One trimmed list reversed the other queues of its server

- **Found by:** An independent test of the fixes for periods. 0.5.0 has it too, also in short runs.
- **Symptom:** With five lists of one Redis and clocks 5 ms apart, up to 85% of a list's jobs were shown as received before they were submitted.
- **Cause:** The search took `LTRIM`, `LREM` and `EXPIRE` to empty a list, so the next pops did not fit. It then gave up first in, first out for every queue of the server. Lengths alone also fit an order that is shifted by one.
- **Fix:** A write of an unknown value leaves the elements. Three recordings with 296 to 2,420 early jobs now have none, and no forced step.
- **Left:** A list that is used as a stack still has that effect: `stack-reverses-other-queues`.
- **Failed attempts:** Dropping the model only for the queues with many forced steps, for the worst first, and for those whose forced pops found other elements. The first two cannot tell the queues apart: a pop that does not fit delays the pushes of its host, and both lists had 20 to 30% of forced steps. The third changed nothing, for an unknown reason.
- **Test:** `TestQueueKeepsItsOrderInEveryPeriod`.
