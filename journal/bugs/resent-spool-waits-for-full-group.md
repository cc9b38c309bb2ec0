# A restarted agent waited for a full group

**Found by** an independent test of the stores' fixes.

**Symptom.** Scripts were listed as `lost` or `running`, and `seal` failed for some, until the group had space. Nothing was lost.

**Cause.** A stream stays in the group to which its first segment was sent.

**Attempts.** Moving the stream to another group left a part on one store, which revived the run after `rm`. That was undone.

**Fix.** A stream sends nothing until two stores of its group have agreed on whether they are full. That has no timeout, because an agent may start before the stores, and a group that does not answer saves nothing anyway. It applies with one configured group too, since an agent with a stale file learns of the others from the same answers.

**Cost.** One round trip for a stream that precedes the agent's first probes.

**Test.** `TestStreamThatPrecedesTheFirstStatusAvoidsAFullGroup`.
