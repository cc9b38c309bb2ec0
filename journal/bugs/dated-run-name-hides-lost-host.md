# A run with a dated name had no gap for a lost host

**Found by** an independent test of the stores.

**Symptom.** `change-20270110-120000-canary` was `succeeded`, although its script on a lost host had failed.

**Cause.** The form of the name decided whether other hosts could join the run.

**Fix.** A default name ends with 30 bits of its script's ID, in every release, so the registration proves where the name came from. A summary has `chosen_name` if the form is misleading.

**Not covered.** `ls` goes by the form for a run that 0.5.0 has sealed, until a command opens it.

**Test.** `TestChosenNameInTheFormOfADefaultOneGetsTheGap`.
