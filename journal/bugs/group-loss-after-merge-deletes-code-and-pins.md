# After the merge of a backup, the loss of a group deleted code and pins in the other

**Found by** an independent test of the operator's tools.

**Symptom.** Expired runs were restored, a later backup was merged, and the runs were pinned. One of two groups then lost its disks, and was restored 22 s later. 7 of 20 runs had gaps for good, and 3 had no pin.

**Cause.** The merge copies each object to its next generation, and keeps the tombstone of the earlier one. The stores asked only for generation 0 of an absent stream, so they took a lost copy for a removed stream, and its links, witness and pins for garbage.

**Fix.** A link or a witness in a later generation shows that its stream was copied. The stream then counts as removed only if that generation has a tombstone, or if a group without any copy of the run's objects has that of generation 0.
The second condition covers a merge into only one group, and a writer that repeats a link after a removal.
Asking only the stream's own group was rejected, because its name does not determine that group.

**Limit.** With three groups, a third one that has the tombstone and was never restored still makes the stream count as removed. So does the absence of any copied link or witness.

**Cost.** Two more requests to each group for a run that has such a link or witness without its stream.

**Test.** `TestMergedRunOutlastsTheLossOfAGroup`.
