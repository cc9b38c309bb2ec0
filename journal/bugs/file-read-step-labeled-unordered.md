# `why` denied an edge from a read of a file

**Found by** an independent test of the clients and connectors.

**Symptom.** "unordered: no edge", although `edges` listed one.

**Cause.** The calls of one read are joined, and the edge started at a call that was dropped.

**Fix.** An edge from a later call of a joined read counts for that read.

**Cost.** None.

**Test.** `TestSentencesMatchTheRecording`.
