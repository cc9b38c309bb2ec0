# Open: a restarted agent waits for a full group

**Found by** an independent test of the stores' fixes.

**Symptom.** Scripts were listed as `lost` or `running`, and `seal` failed for some, until the group had space. Nothing was lost.

**Cause.** A stream stays in the group to which its first segment was sent.

**Attempts.** Moving the stream to another group left a part on one store, which revived the run after `rm`. That was undone.

**Test.** `TestStreamThatPrecedesTheFirstStatusAvoidsAFullGroup`, expected to fail.
