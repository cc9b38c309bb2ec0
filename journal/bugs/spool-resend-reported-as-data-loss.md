# A spool that was being resent showed as lost

**Found by** an independent test of recording.

**Symptom.** After an agent's restart, a seal on another host had a `data_loss` gap that a later one lacked.

**Cause.** The resumed ring and the old spool went to two streams at once, so a script's end overtook its spooled events.

**Fix.** The resumed scripts' stream sends only heartbeats until the run's spool is saved, as without a restart. New scripts do not wait.

**Test.** `TestResumedEventsDoNotOvertakeTheSpool`.
