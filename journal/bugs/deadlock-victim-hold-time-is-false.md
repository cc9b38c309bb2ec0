# `why` gave a false time for the lock of a deadlock victim

**Found by** an independent test of the clients and connectors.

**Symptom.** "held the lock for" 1 ms, although it was held for 4 s.

**Cause.** A hold ended at the send of the releasing request, which here had blocked before it failed.

**Fix.** An SQL statement releases its locks at its reply.

**Cost.** None.

**Test.** `TestSentencesMatchTheRecording`.
