# An expiring repetition failed a command on its kept run

**Found by** an independent test of the operator's tools.

**Symptom.** `logs` and `export` of a failed reused name reported a stream as not found.

**Cause.** The stream had expired after the command had listed it.

**Fix.** Opening, sealing and listing a run, and exporting it to a file, start over once. An export to a pipe cannot once it has written a byte, so for a run with repeated scripts it completes the file in the cache first.

**Cost.** That export needs room for the file, and its first byte comes later. With a full cache it writes directly, and its error says to repeat it.

**Test.** `TestExportOfAKeptRunOutlastsTheExpiryOfARepetition`, `TestExportToAPipeOutlastsTheExpiryOfARepetition` and `TestRunIsListedIfAStartExpiresDuringTheListing`.
