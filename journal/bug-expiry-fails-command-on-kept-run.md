# An expiring repetition failed a command on its kept run

**Found by** an independent test of the operator's tools.

**Symptom.** `logs` and `export` of a failed reused name reported a stream as not found.

**Cause.** The stream had expired after the command had listed it.

**Fix.** Opening, sealing and listing a run, and exporting it to a file, start over once. An export to a pipe cannot, and its error now says to repeat it.

**Test.** `TestExportOfAKeptRunOutlastsTheExpiryOfARepetition` and `TestRunIsListedIfAStartExpiresDuringTheListing`.
