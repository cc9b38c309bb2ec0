# A value that another session had committed proved a later commit

**Found by** a random NETCONF workload of an independent test.

**Symptom.** 2 of about 41,000 `likely` edges were reversed, and some reads were called stale.

**Cause.** A commit of the shared candidate also installs the edits of other sessions. If their author never committed them, nothing counted as a source of those values.

**Fix.** Reads of such a value have a rival from that commit on.

**Cost.** Those reads prove no order.

**Test.** `TestValueThatAnotherSessionCommittedProvesNoLaterCommit` in `internal/analysis/causal`.
