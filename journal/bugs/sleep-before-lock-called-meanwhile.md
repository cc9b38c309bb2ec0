# `why` named a sleep from before the lock was taken

**Found by** an independent test of the clients and connectors.

**Symptom.** "Meanwhile second slept", although it took the lock only after that sleep.

**Cause.** The holder at the end of the wait was combined with its activity in the middle.

**Fix.** A wait that ended before the hold began is left out.

**Cost.** None.

**Test.** `TestSentencesMatchTheRecording`.
