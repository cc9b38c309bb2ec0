# A value that another session had committed proved a later commit

**Found by** a random NETCONF workload of an independent test.

**Symptom.** 4 of 46 recordings had a reversed `likely` edge, and some reads were called stale.

**Cause.** A commit of the shared candidate also installs the edits of other sessions. If their author never committed them, nothing counted as a source of those values. And a commit counted as a certain write although another session had discarded its edit.

**Fix.** Reads of such a value have a rival from that commit on. A commit after such a discard is uncertain, as are the edits that precede a granted lock of the candidate.

**Cost.** Those reads prove no order.

**Test.** `TestValueThatAnotherSessionCommittedProvesNoLaterCommit` and `TestCommitOfADiscardedEditReplacesNoValue` in `internal/analysis/causal`.
