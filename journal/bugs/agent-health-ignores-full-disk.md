# The agent was ready on a full disk

Found by the independent test of the operator's tools: `/health` was 200 with no free block under the spool.

**Cause.** The check compared the spool only with its quota.

**Fix.** It also requires a writable file system with room for one spool file of 4 MiB. Scripts are still admitted, since the spool is needed only when the stores are late.

**Test.** `TestAgentIsNotReadyOnAFullDisk`.
