# `ls` promised too much for a pinned combination

**Found by** an independent test of the administrator's commands.

**Symptom.** It showed `never (pinned)`, although later repetitions of its runs expire.

**Cause.** A combination's summary counts equal scripts of different runs as repeated, so `ls` ignored that field.

**Fix.** The field now comes from the runs.

**Test.** `TestCombinationHasRepetitionsOnlyIfOneOfItsRunsHas`.
