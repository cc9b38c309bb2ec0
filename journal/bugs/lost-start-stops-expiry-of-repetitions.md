# After a lost start, no repetition of a busy name expired

**Found by** an independent test of the fixes of the stores.

**Symptom.** A name's only start was lost with its group, and the name was then used every few seconds. None of the later, passing starts expired.

**Cause.** A loss affects every start until a record lists the survivors. Only a seal saved that record, and a busy name is never sealed.

**Fix.** The stores' maintenance also saves it for a growing run, in the first pass that finds a witness without its stream.

**Cost.** One scan of such a run. The starts before that pass are still kept, since they may have run beside the lost one.

**Test.** `TestLossAffectsNoLaterStartOfARunThatIsNeverSealed`.
