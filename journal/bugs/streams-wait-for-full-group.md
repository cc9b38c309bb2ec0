# Streams waited for a full group although another had room

**Found by** an independent test of the operator's tools.

**Symptom.** After `add-group`, 11 of 30 failed runs stayed absent, and the spool of one daemon made its host refuse every script.

**Cause.** Only a group that is down caused a failover, and none applied to a refusal.

**Fix.** A stream that waits for a full group is replaced too. That of a refusal is opened again with the same name.

**Test.** `TestStreamsLeaveAFullGroup`.
