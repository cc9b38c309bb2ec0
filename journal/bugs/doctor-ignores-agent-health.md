# `doctor` passed while the agent refused every script

Found by the independent test of the operator's tools, with an agent that still used a revoked certificate. The same test saw a revoked store keep `/health` at 200.

**Cause.** `doctor` only checked that the agent answers, and probed the stores with the files on disk. A store did not check its own certificate.

**Fix.** `doctor` asks the agent whether it would admit a script. A store whose certificate is revoked is not ready.

**Tests.** `TestDoctorFailsWhileTheAgentRefusesScripts`, `TestRevokedStoreIsNotReady`.
