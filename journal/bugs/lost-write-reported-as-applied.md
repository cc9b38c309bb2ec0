# `why` said that a dropped write took effect

An independent test of the on-call commands found it. Another script had repeated the write, and a read then showed its value.

**Cause.** Any later read of the value counted as proof.

**Fix.** `findOutcome` accepts the read only if the value was not known to be there before, and no write in between can have made it.

**Tests.** `TestOutcomeOfAnAbandonedWriteNeedsEvidence`.
