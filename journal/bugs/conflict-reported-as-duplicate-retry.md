# `why` blamed a retry for the write of another script

An independent test of the on-call commands found it. It said that the first attempt had taken effect, although another script owned the resource.

**Cause.** Nothing looked for another writer between the attempts.

**Fix.** `hasRivalWrite` does. A first version then reported an overwritten write, and a second a lock wait. So an unanswered attempt no longer counts as a write that was overwritten, and a conditional creation is a lock only with a sign of one: its name, a retry loop, an expiry or a removal.

**Tests.** `TestOutcomeOfAnAbandonedWriteNeedsEvidence`.
