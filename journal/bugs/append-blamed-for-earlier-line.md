# `why` blamed an appended line for a failure at an older one

**Found by** an independent test of the clients and connectors.

**Symptom.** The bystander was the `consistent` cause.

**Cause.** The content before the first recorded write counted as unknown, so the trial without the line refuted nothing.

**Fix.** If that write is the only one and an append, the content before it is known.

**Cost.** It did not cover [several appends](why-blames-bystander-among-appends.md).

**Test.** `TestAppendIsNotBlamedForAnEarlierLine`.
