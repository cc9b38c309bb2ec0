# The stores of a new group deleted the runs of the others early

**Found by** an independent test of the operator's tools.

**Symptom.** `store.retention` had been raised on the stores, but not in the administrator's file. Seconds after `add-group`, half of the older runs were gone.

**Cause.** The command copied that one file to three stores, and two stores of any group can expire a run.

**Fix.** `add-group` fails if two stores report a longer retention than the file. A group that is added by hand with three such files is not checked; `doctor` then fails.

**Cost.** None.

**Test.** `TestAddGroupRefusesAShorterRetention` in `test/operations`.
