# A script that was wholly in a lost group left no gap

- **Found by:** A review of the documented limits.
- **Symptom:** After a group had lost all three disks, a passing or unsealed script that was wholly in it left no gap. If its run name was reused, the run looked complete.
- **Cause:** Only a sealed run that was kept had a witness in another group.
- **Fix:** An agent saves one for each stream of registrations, once that is saved. The script does not wait for it. The stores add one to a sealed run that has none, as after an earlier agent or an outage. A new witness cancels no expiry, or a busy name would keep its old starts.
- **Rejected:** A second registration stream makes intact runs `lost` if its own group is. Events that avoid the registration's group put all of a large run into one of two groups.
- **Cost:** With several groups, one more write and object for each start, and one for each existing run after the upgrade. An agent may write this one kind of record. After a loss, `doctor` also names the runs of which only the witness is left.
- **What remains:** A script of which no second group has heard, because all others were down or full until the loss.
- **Test:** `TestEachRegistrationLeavesATraceAfterTheLossOfAGroup`, `TestLaterScriptHidesNoPassingScriptThatWasEntirelyInTheLostGroup`, `TestWitnessOfANewStartCancelsNoExpiry`.
