# `next-skips-accesses-of-skewed-host`

**Found by** an independent test of the fixes of the debugger.

**Symptom.** The debugger's `next` and `reverse-next` can skip accesses of a host whose clock differs.

**Cause.** Both moves selected accesses by the wall times of different hosts, and passed any access that a gate needed or that lay on the other side of that time.

**Fix.** The candidates are the adjacent accesses of each process by number, and time only chooses among them. Forward, every other process is held before its candidate, and one that a gate needs becomes the stop. Backward, an access on which another depends gives way to that one, and no other process changes its position.

**Cost.** Each backward step computes a consistent cut. After `step`, `reverse-next` visits the stepped accesses one by one.

**Test.** `TestFleetStepsVisitEveryAccessWhateverTheWallClock`.
