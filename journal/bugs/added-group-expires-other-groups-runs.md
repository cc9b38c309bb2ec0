# The stores of a new group deleted the runs of the others early

**Found by** an independent test of the operator's tools.

**Symptom.** `store.retention` had been raised on the stores, but not in the administrator's file. Seconds after `add-group`, half of the older runs were gone.

**Cause.** The command copied that one file to three stores, and two stores of any group can expire a run.

**Fix.** A group does not join, and `add-group` fails, if two other stores report a longer retention. The first attempt checked only in the command, and missed a group that is added by hand.

**Cost.** None.

**Test.** `TestAddGroupRefusesAShorterRetention` in `test/operations`.
