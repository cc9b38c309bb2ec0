# `why` gave a false time for the end of an idle connection

**Found by** an independent test of the clients and connectors.

**Symptom.** "closed the connection 193µs after main sent", although it had been closed 0.8 s before.

**Cause.** The time at which the script noticed the end was stated as that of the end.

**Fix.** If it noticed at once, the sentence says only that.

**Cost.** None.

**Test.** `TestSentencesMatchTheRecording`.
